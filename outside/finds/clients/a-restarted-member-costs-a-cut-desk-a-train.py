#!/usr/bin/env python3
"""Desks are cut off for 3 s, in which a train's topic comes and goes. One member restarts just before the train's last
message. The other is healthy and has all 21, yet some desks get one message and a loss notice for the other 20.
In the control no member restarts."""

import time

from members import desk, member, publish, start  # noqa: F401
from rig import CONTROL, main, verdict


def scene(rig):
    desks = [rig.role("desk", desk) for _ in range(12)]
    a, b = start(rig, "a"), start(rig, "b")
    for it in desks:
        it.expect("ready")
    publish([a, b], "train.early 1 1 100")
    time.sleep(2)
    rig.cut("desk")
    for number in range(1, 21):
        publish([a, b], f"train.1A01 {number} {number} 100")
        time.sleep(0.05)
    if not CONTROL:
        b.kill()
        b = start(rig, "b")
    publish([a, b], "train.1A01 21 21 100 retire")
    time.sleep(1.5)
    rig.mend("desk")
    time.sleep(13)
    counts = [len(it.all("Message")) - 1 for it in desks]
    worst = [it for it in desks[counts.index(min(counts))].lines if "train.1A01" in (it.get("topic"), it.get("stream"))]
    story = [(it["what"], it["seq"] or it["first"], it["last"], it["cause"]) for it in worst[-4:]]
    return verdict("21 messages at each desk", f"{counts}, ending in {story}", min(counts) < 21)


if __name__ == "__main__":
    main(scene)
