#!/usr/bin/env python3
"""Three desks follow 6,000 topics of one message a second, and can each take twice as many events. A notice takes them
as long as a message. Each pauses once for a second, and must catch up. They are `lineside sub` behind a pipe, a Python
loop over a subscriber, and one over the lists from `poll`. The control does not pause."""

import itertools
import json
import subprocess
import time

from rig import CONTROL, hear, main, need, say, verdict

TOPICS, SECONDS = 6000, 20


def feed():
    import lineside

    publisher, topics = lineside.Publisher("trains"), [f"train.{n}" for n in range(TOPICS)]
    for topic in topics:
        publisher.declare_stream(topic, [topic])
    hear()
    began, count = time.monotonic(), 0
    while True:
        while count < (time.monotonic() - began) * TOPICS:
            publisher.publish(topics[count % TOPICS], b"position")
            count += 1
        time.sleep(0.001)


def ages(kind, command):
    """Gives the age of each message in seconds, and None for any other event."""
    import lineside

    if kind == "sub":
        for line in subprocess.Popen([command, "sub", "--json", "train.>"], stdout=subprocess.PIPE).stdout:
            age_us = json.loads(line).get("age_us")
            yield age_us and age_us / 1e6
    else:
        subscriber = lineside.Subscriber()
        subscriber.subscribe("train.>")
        lists = (subscriber.poll(1) for _ in itertools.count())
        for it in subscriber if kind == "loop" else itertools.chain.from_iterable(lists):
            yield it.age.total_seconds() if isinstance(it, lineside.Message) else None


def desk(kind, command):
    began, due, worst, must_pause = None, 0, [0] * SECONDS, not CONTROL
    for age in ages(kind, command):
        now = time.monotonic()
        due = max(due, now - 0.003) + 0.5 / TOPICS
        if due > now + 0.001:
            time.sleep(due - now)
        if age is not None:
            began = began or now
            if (second := int(now - began)) >= SECONDS:
                break
            worst[second] = max(worst[second], round(age, 2))
            if must_pause and second >= 4:
                must_pause = False
                time.sleep(1)
    say("ages", seconds=worst)


def scene(rig):
    publisher = rig.role("feed", feed)
    desks = {it: rig.role(it, desk, it, str(rig.lib / "lineside")) for it in ("sub", "loop", "lists")}
    time.sleep(5)
    publisher.tell()
    worst = {kind: it.expect("ages", SECONDS + 10)["seconds"] for kind, it in desks.items()}
    need(all(it[3] < 0.25 for it in worst.values()), f"this machine does not keep up before the pause: {worst}")
    came = "".join(f"\n  {kind}: {it}" for kind, it in worst.items())
    is_wrong = any(min(it[-3:]) > 0.25 for it in worst.values())
    return verdict("an age near 0 again", f"the worst age in each second was{came}", is_wrong)


if __name__ == "__main__":
    main(scene)
