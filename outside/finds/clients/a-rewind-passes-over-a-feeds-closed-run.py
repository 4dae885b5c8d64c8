#!/usr/bin/env python3
"""Two members publish five messages and close. While they linger, two more begin again from 1. A desk that was open all along
then subscribes with a rewind over both runs. It is told nothing of the first, where a plain publisher brings `PublisherGone`.
In the control the second run's numbers go on."""

import time

from feeds import desk, member, order, start, story, untold
from rig import CONTROL, main, need, verdict


def scene(rig):
    members, screen = [start(rig, member, "a"), start(rig, member, "b")], start(rig, desk)
    time.sleep(1)
    began_at, first = time.monotonic(), 6 if CONTROL else 1
    order(members, "publish", "train.1A01", "old", 1, 5)
    time.sleep(0.5)
    order(members, "close")
    time.sleep(0.5)
    successors = [start(rig, member, name, "2") for name in "ab"]
    time.sleep(0.5)
    order(successors, "publish", "train.1A01", "new", first, first + 2)
    time.sleep(1)
    order([screen], "train.>", 9)
    need(time.monotonic() - began_at < 8, "the rewind came too late")
    time.sleep(13)
    need(f"new {first}" in story(screen)[0], "the second run did not come")
    return verdict("old 1 to 5, or a notice", story(screen), untold(screen, "old", range(1, 6)))


if __name__ == "__main__":
    main(scene)
