#!/usr/bin/env python3
"""A desk subscribes to a quiet topic of two members. 2 s later member b is cut off for 3 s. Member a is without its source
for numbers 10 to 12, and says so. The desk does not wait for b, and calls the topic current at 13. It subscribes to something
else meanwhile, and so gets no notice either. With OTHER=0 it does not, and gets `Overtaken`.
With OTHER=0 DIES=1, b crashes in its cut, and again no notice comes.
In the control number 9 comes after the subscription."""

import os
import time

from feeds import desk, member, order, start, story, untold
from rig import CONTROL, main, need, verdict


def scene(rig):
    a, b, screen = start(rig, member, "a"), start(rig, member, "b"), start(rig, desk)
    order([a, b], "publish", "train.1A01", "run", 1, 8 if CONTROL else 9)
    time.sleep(1.5)
    order([screen], "train.1A01", 0)
    time.sleep(1)
    if CONTROL:
        order([a, b], "publish", "train.1A01", "run", 9, 9)
    time.sleep(1)
    cut_at = time.monotonic()
    order([a], "has_source", False)
    rig.cut("b")
    order([b], "publish", "train.1A01", "run", 10, 12)
    time.sleep(1)
    order([a], "after", 12)
    order([a], "has_source", True)
    time.sleep(0.5)
    order([a, b], "publish", "train.1A01", "run", 13, 14)
    time.sleep(0.5)
    if os.environ.get("OTHER") != "0":
        order([screen], "weather", 0)
    time.sleep(1)
    if dies := os.environ.get("DIES") == "1":
        b.kill()
    rig.mend("b")
    need(time.monotonic() - cut_at < 6, "the cut lasted too long")
    time.sleep(13)
    need("run 14" in story(screen)[0], "the last message did not come")
    if dies:
        return verdict("a notice for 10 to 12", story(screen), untold(screen, "run", range(10, 13)))
    return verdict("10 to 14", story(screen), story(screen)[0][-5:] != [f"run {n}" for n in range(10, 15)])


if __name__ == "__main__":
    main(scene)
