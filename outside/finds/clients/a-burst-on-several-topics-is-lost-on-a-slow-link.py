#!/usr/bin/env python3
"""A publisher whose own link carries 1 Mbit/s, with a queue of 200 ms, publishes 3 MB on 30 topics and closes. Every call
succeeds, and a desk with no fault loses messages. In the control they are all on one topic. QUEUE sets another link."""

import os
import time

from rig import CONTROL, main, say, verdict

COUNT = 3000
QUEUE = os.environ.get("QUEUE", "rate 1mbit burst 5k latency 200ms")


def feed():
    import lineside

    try:
        with lineside.Publisher("timetable") as publisher:
            time.sleep(1)
            for number in range(COUNT):
                publisher.publish(f"plan.{0 if CONTROL else number % 30}", bytes(1000))
        say("ended", error=None)
    except OSError as error:
        say("ended", error=str(error))


def desk():
    import lineside

    subscriber = lineside.Subscriber("plan.>")
    say("ready")
    for event in subscriber:
        say(type(event).__name__)


def scene(rig):
    subscriber = rig.role("desk", desk)
    subscriber.expect("ready")
    rig.run(*rig.on("feed"), *f"tc qdisc add dev eth0 root tbf {QUEUE}".split())
    error = rig.role("feed", feed).expect("ended", 90)["error"]
    subscriber.expect("Closed")
    came = {what: len(subscriber.all(what)) for what in ("Message", "Loss", "Silent")} | {"error": error}
    return verdict(f"{COUNT} messages, or an error at the publisher", came, came["Message"] < COUNT and not error)


if __name__ == "__main__":
    main(scene)
