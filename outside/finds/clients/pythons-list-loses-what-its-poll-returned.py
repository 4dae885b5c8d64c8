#!/usr/bin/env python3
"""Python's `poll` returns a list whose length counts 4,000 messages. A loop that spends 5 ms on each finds a loss notice
in place of the last third. The control's loop is as slow, over a copy of the list."""

import time

from rig import CONTROL, hear, main, need, say, verdict

MESSAGES = 4000


def feed():
    import lineside

    publisher = lineside.Publisher("signals")
    for _ in range(MESSAGES):
        publisher.publish("signal.17", bytes(100))
    say("sent")
    hear()


def desk():
    import lineside

    subscriber = lineside.Subscriber("signal.17")
    say("ready")
    hear()
    events, messages = subscriber.poll(1), 0
    say("polled", length=len(events))
    for event in events.copy() if CONTROL else events:
        messages += isinstance(event, lineside.Message)
        time.sleep(0.005)
    say("read", messages=messages)


def scene(rig):
    reader = rig.role("desk", desk)
    reader.expect("ready")
    rig.role("feed", feed).expect("sent")
    time.sleep(1)
    reader.tell()
    need(reader.expect("polled")["length"] >= MESSAGES, "the list did not have the whole burst")
    messages = reader.expect("read", 60)["messages"]
    return verdict(f"{MESSAGES} messages", messages, messages != MESSAGES)


if __name__ == "__main__":
    main(scene)
