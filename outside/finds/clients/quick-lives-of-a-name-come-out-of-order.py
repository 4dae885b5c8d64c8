#!/usr/bin/env python3
"""A Python function opens a publisher, publishes one aspect and returns, which closes it. It is called four times in a
row. With no fault, desks get the lives in another order, or a loss notice for a life that is still there to repair its
message. It takes a few tries, so there are many. The control leaves 0.1 s between lives."""

import time
from collections import defaultdict

from rig import CONTROL, hear, main, need, say, verdict

HOSTS, ROUNDS, DESKS = 4, 10, 4


def feed(host):
    import lineside

    def announce(name, aspect):
        lineside.Publisher(name).publish("signal.N17", aspect)

    say("ready")
    for n in range(ROUNDS):
        hear()
        for aspect in (b"1", b"2", b"3", b"4"):
            announce(f"box-{host}-{n}", aspect)
            if CONTROL:
                time.sleep(0.1)
    hear()


def desk():
    import lineside

    subscriber = lineside.Subscriber("signal.>")
    say("ready")
    for event in subscriber:
        if isinstance(event, lineside.Message):
            say("got", name=event.publisher, text=event.payload.decode())
        elif isinstance(event, lineside.Loss | lineside.NameConflict):
            say("got", name=event.publisher, text=type(event).__name__)


def scene(rig):
    feeds = [rig.role(f"feed{n}", feed, n) for n in range(HOSTS)]
    desks = [rig.role(f"desk{n}", desk) for n in range(DESKS)]
    for process in feeds + desks:
        process.expect("ready")
    time.sleep(1)
    for _ in range(ROUNDS):
        for process in feeds:
            process.tell()
        # Lingering lives must not use up a host's 16 ports.
        time.sleep(3)
    got = defaultdict(list)
    for n, process in enumerate(desks):
        for line in process.all("got"):
            got[n, line["name"]].append(line["text"])
    need(len(got) >= HOSTS * ROUNDS * DESKS, "a desk heard nothing of some name")
    wrong = [" ".join(it) for it in got.values() if it != ["1", "2", "3", "4"]]
    return verdict(f"1 2 3 4, {len(got)} times", f"{len(wrong)} others, such as {wrong[:5]}", wrong)


if __name__ == "__main__":
    main(scene)
