#!/usr/bin/env python3
"""Two members run a train and retire it. A desk subscribes, gets three messages of the next train of that name, and rewinds
over both. It is told nothing of the first, where a plain publisher brings `Overtaken`. In the control the names differ."""

import time

from feeds import desk, member, order, start, story, untold
from rig import CONTROL, main, need, verdict


def scene(rig):
    members, screen = [start(rig, member, "a"), start(rig, member, "b")], start(rig, desk)
    earlier = "train.2B02" if CONTROL else "train.1A01"
    time.sleep(1)
    began_at = time.monotonic()
    order(members, "publish", earlier, "old", 1, 7)
    time.sleep(1)
    order(members, "retire", earlier, 8)
    time.sleep(1)
    order([screen], "train.1A01", 0)
    time.sleep(0.5)
    order(members, "publish", "train.1A01", "new", 9, 11)
    time.sleep(1)
    order([screen], "train.>", 9)
    need(time.monotonic() - began_at < 8, "the rewind came too late")
    time.sleep(13)
    need("new 11" in story(screen)[0], "the second train did not come")
    return verdict("old 1 to 7, or a notice", story(screen), untold(screen, "old", range(1, 8)))


if __name__ == "__main__":
    main(scene)
