#!/usr/bin/env python3
"""A Python `put` to a new topic is refused, since its value is too long. Watchers are given the topic all the same, as a
stream that is in step and empty, and it keeps its place until it is retired. The control's is to a topic that exists."""

import time

from rig import CONTROL, hear, main, say, verdict


def feed():
    import lineside

    publisher = lineside.Publisher("trains")
    publisher.put("train.1A01", "position", b"17")
    publisher.mark_complete()
    try:
        publisher.put("train.1A01" if CONTROL else "train.2B02", "position", bytes(2 << 20))
    except ValueError:
        say("refused")
    hear()


def desk():
    import lineside

    for update in lineside.Watcher("train.>", expect=["trains"]):
        say(type(update).__name__, topic=getattr(update, "topic", None))


def scene(rig):
    rig.role("feed", feed).expect("refused")
    watcher = rig.role("desk", desk)
    watcher.expect("Synced")
    time.sleep(1)
    topics = sorted(it["topic"] for it in watcher.all("InStep"))
    return verdict("only train.1A01", topics, "train.2B02" in topics)


if __name__ == "__main__":
    main(scene)
