#!/usr/bin/env python3
"""A desk has `train.>` all along. While member b is cut off for 3 s, a train begins under a name that was retired 2 s before.
Member a is without its source for its first four messages, and says so. The desk does not wait for b, and calls the topic current.
It subscribes to something else meanwhile, and so gets no notice either. With OTHER=0 it does not, and gets `Overtaken`.
In the control the name is new, and all six come."""

import os
import time

from feeds import desk, member, order, start, story
from rig import CONTROL, main, need, verdict


def scene(rig):
    a, b, screen = start(rig, member, "a"), start(rig, member, "b"), start(rig, desk)
    earlier = "train.2B02" if CONTROL else "train.1A01"
    order([screen], "train.>", 0)
    time.sleep(1)
    order([a, b], "publish", earlier, "old", 1, 2)
    order([a, b], "retire", earlier, 3)
    time.sleep(2)
    cut_at = time.monotonic()
    order([a], "has_source", False)
    rig.cut("b")
    order([b], "publish", "train.1A01", "new", 4, 7)
    time.sleep(1)
    order([a], "after", 7)
    order([a], "has_source", True)
    time.sleep(0.5)
    order([a, b], "publish", "train.1A01", "new", 8, 9)
    time.sleep(0.5)
    if os.environ.get("OTHER") != "0":
        order([screen], "weather", 0)
    time.sleep(1)
    rig.mend("b")
    need(time.monotonic() - cut_at < 6, "the cut lasted too long")
    time.sleep(13)
    need("new 9" in story(screen)[0], "the second train did not come")
    return verdict("new 4 to 9", story(screen), story(screen)[0][2:] != [f"new {n}" for n in range(4, 10)])


if __name__ == "__main__":
    main(scene)
