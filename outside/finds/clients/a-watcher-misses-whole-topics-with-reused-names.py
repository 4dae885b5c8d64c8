#!/usr/bin/env python3
"""A plain publisher sets a route, changes it and retires it 0.1 s later, five times under one name. A watcher that polls
twice a second gets the first route's changes, and usually nothing of the others: no change, `OutOfDate` or `Removed`.
The control gives each route a name of its own."""

import time

from rig import CONTROL, hear, main, need, say, verdict

ROUTES = 5


def feed():
    import lineside

    publisher = lineside.Publisher("routes")
    publisher.mark_complete()
    hear()
    for n in range(ROUTES):
        topic = f"route.{n if CONTROL else 0}"
        publisher.put(topic, "state", b"set")
        time.sleep(0.1)
        publisher.put(topic, "state", b"cancelled")
        publisher.retire(topic)
        time.sleep(0.5)
    hear()


def desk():
    import lineside

    watcher = lineside.Watcher("route.>", expect=["routes"])
    while True:
        while updates := watcher.poll(0):
            for update in updates:
                say(type(update).__name__)
        time.sleep(0.5)


def scene(rig):
    publisher, watcher = rig.role("feed", feed), rig.role("desk", desk)
    watcher.expect("Synced")
    publisher.tell()
    time.sleep(0.6 * ROUTES + 3)
    counts = {kind: len(watcher.all(kind)) for kind in ("Put", "OutOfDate", "Removed", "Unsynced")}
    need(counts["Put"] > 0, "no change came")
    return verdict(f"{2 * ROUTES} changes and {ROUTES} removals", counts, counts["Removed"] < ROUTES)


if __name__ == "__main__":
    main(scene)
