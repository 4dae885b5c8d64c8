#!/usr/bin/env python3
"""A Python desk is 2 s behind on two topics. In its loop it drops one, reads an event, and subscribes to it again. The old
messages of that topic that still waited then come with no `Behind`. In the control it keeps the subscription."""

import time

from rig import CONTROL, hear, main, need, say, verdict


def feed():
    import lineside

    publisher = lineside.Publisher("north")
    publisher.declare_stream("all", ["signal", "track"])
    say("ready")
    hear()
    for topic in ["signal", "track"] * 50:
        publisher.publish(topic, b"")
    hear()


def desk():
    import lineside

    subscriber = lineside.Subscriber()
    ids = {topic: subscriber.subscribe(topic) for topic in ("signal", "track")}
    next(event for event in subscriber if isinstance(event, lineside.NewEpoch))
    say("ready")
    time.sleep(2)
    first = next(event for event in subscriber if isinstance(event, lineside.Behind))
    (other,) = ids.keys() - {first.topic}
    if not CONTROL:
        subscriber.unsubscribe(ids[other])
        next(subscriber)
        subscriber.subscribe(other)
    unwarned = 0
    for event in subscriber:
        if isinstance(event, lineside.Behind) and event.topic == other:
            break
        if isinstance(event, lineside.Message):
            unwarned += event.topic == other and event.age.total_seconds() > 1
            if event.seq == 100:
                break
    say("ended", unwarned=unwarned)


def scene(rig):
    publisher = rig.role("feed", feed)
    publisher.expect("ready")
    subscriber = rig.role("desk", desk)
    subscriber.expect("ready")
    publisher.tell()
    unwarned = subscriber.expect("ended")["unwarned"]
    need(publisher.popen.poll() is None, "the publisher has died")
    return verdict("Behind before any old message", f"{unwarned} messages over 1 s old with no Behind", unwarned)


if __name__ == "__main__":
    main(scene)
