#!/usr/bin/env python3
"""A watcher takes 20 ms over each update of a feed of 1,000 a second. A second publisher that it expects is killed. Two
windows later its `status` is still complete and names that one as heard, no `Unsynced` has come, and it is being given
changes that have waited for 30 s, where 15 is the most. In the control it takes no time."""

import itertools
import time

from rig import CONTROL, main, say, verdict


def feed(name, rate):
    import lineside

    publisher, began = lineside.Publisher(name), time.monotonic()
    publisher.mark_complete()
    say("ready")
    for count in itertools.count():
        time.sleep(max(0, began + count / rate - time.monotonic()))
        publisher.put(f"state.{name}", "time", str(time.monotonic()).encode())


def desk():
    import lineside

    watcher = lineside.Watcher("state.>", expect=["trains", "signals"])
    for update in watcher:
        if isinstance(update, lineside.Synced):
            break
    say("synced")
    for count, update in enumerate(watcher):
        if isinstance(update, lineside.Put) and count % 20 == 0:
            status, age = watcher.status(), round(time.monotonic() - float(update.value), 1)
            say("change", age=age, is_complete=status.is_complete, heard=status.publishers)
        if not CONTROL:
            time.sleep(0.02)


def scene(rig):
    feeds = [rig.role(name, feed, name, rate) for name, rate in (("trains", 1000), ("signals", 0.2))]
    for it in feeds:
        it.expect("ready")
    watcher = rig.role("desk", desk)
    watcher.expect("synced")
    time.sleep(13)
    feeds[1].kill()
    time.sleep(22)
    last = watcher.all("change")[-1]
    return verdict("not complete, and no change over 15 s old", last, last["is_complete"] or last["age"] > 17)


if __name__ == "__main__":
    main(scene)
