#!/usr/bin/env python3
"""A train's topic is retired, and its name is used again. A desk subscribes, gets the new train's message, unsubscribes,
and subscribes with a rewind. It is now told `Retired`, which is the old train's, so it takes the running train off
the screen. The control's rewind does not reach the retirement."""

import time

from rig import CONTROL, hear, main, need, say, verdict


def feed():
    import lineside

    publisher = lineside.Publisher("trains")
    publisher.publish("train.1A01", b"old train")
    publisher.retire("train.1A01")
    time.sleep(2)
    say("retired")
    hear()
    publisher.publish("train.1A01", b"new train")
    hear()


def desk():
    import lineside

    subscriber, seen = lineside.Subscriber(), []
    first = subscriber.subscribe("train.>")

    def read(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            for event in subscriber.poll(0.05):
                if isinstance(event, lineside.Message):
                    seen.append(event.payload.decode())
                elif isinstance(event, lineside.Retired | lineside.Loss):
                    seen.append(type(event).__name__)

    read(0.5)
    say("ready")
    read(1)
    subscriber.unsubscribe(first)
    read(0.02)
    subscriber.subscribe("train.1A01", rewind=1.5 if CONTROL else 9)
    read(2)
    say("seen", events=seen)


def scene(rig):
    publisher = rig.role("feed", feed)
    publisher.expect("retired")
    subscriber = rig.role("desk", desk)
    subscriber.expect("ready")
    publisher.tell()
    seen = subscriber.expect("seen")["events"]
    need("new train" in seen, "the new train's message did not come")
    return verdict("no Retired after the running train's message", seen, "Retired" in seen[seen.index("new train") :])


if __name__ == "__main__":
    main(scene)
