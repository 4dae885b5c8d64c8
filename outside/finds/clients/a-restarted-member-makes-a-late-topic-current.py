#!/usr/bin/env python3
"""A desk on a slow link is cut off for 11 s. Near the end a new topic has a burst, and then one member restarts. The other is
healthy. While the desk fetches the burst from that one, it is told `Current`. In the control no member restarts."""

import time

from members import desk, member, publish, start  # noqa: F401
from rig import CONTROL, main, need, verdict

MESSAGES = 8


def scene(rig):
    screen, a, b = rig.role("desk", desk), start(rig, "a"), start(rig, "b")
    rig.run(*"tc qdisc add dev to-desk root tbf rate 5mbit burst 20k latency 50ms".split())
    screen.expect("ready")
    publish([a, b], "train.early 1 1 100")
    time.sleep(2)
    rig.cut("desk")
    time.sleep(9)
    publish([a, b], f"train.1A01 1 {MESSAGES} 200000")
    time.sleep(0.5)
    if not CONTROL:
        b.kill()
        start(rig, "b")
    time.sleep(1.5)
    rig.mend("desk")
    time.sleep(9)
    events = [it for it in screen.lines if it.get("topic") == "train.1A01"]
    need(ends := [it["time"] for it in events if it["seq"] == MESSAGES], "the burst did not come")
    pairs = zip(events, events[1:])
    spell = sum(after["time"] - it["time"] for it, after in pairs if it["what"] == "Current" and it["time"] < ends[0])
    return verdict("`Current` follows the burst", f"it was current for {spell:.2f} s before that", spell > 0.1)


if __name__ == "__main__":
    main(scene)
