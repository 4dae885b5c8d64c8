"""A member of the feed `trains` that obeys the script, and a desk that repeats what it is told."""

import os
import select
import sys
import time

from rig import hear, say


def member(name, after):
    """Takes lines like `TOPIC FIRST LAST BYTES`, and then retires the topic if the line ends in `retire`.

    A line with no numbers in its range only declares the topic. The retirement has the number after the last."""
    import lineside

    publisher = lineside.Publisher("trains", member=name, run=1, alive_within=0.5)
    publisher.resume_after(int(after))
    while True:
        publisher.alive()
        say("ready")
        while not select.select([sys.stdin], [], [], 0.02)[0]:
            publisher.alive()
        topic, first, last, size, *retires = (hear() or os._exit(0)).split()
        if int(first) > int(last):
            publisher.declare_stream(topic, [topic])
        for number in range(int(first), int(last) + 1):
            publisher.publish(topic, bytes(int(size)), number=number)
        if retires:
            publisher.retire(topic, number=int(last) + 1)


def start(rig, name, after=0):
    process = rig.role(name, member, name, str(after))
    process.expect("ready")
    return process


def publish(members, line):
    for it in members:
        it.tell(line)
    for it in members:
        it.expect("ready")


def desk():
    import lineside

    subscriber = lineside.Subscriber("train.>")
    say("ready")
    for event in subscriber:
        fields = {name: getattr(event, name, None) for name in ("topic", "stream", "seq", "first", "last", "cause")}
        say(type(event).__name__, time=time.monotonic(), **fields)
