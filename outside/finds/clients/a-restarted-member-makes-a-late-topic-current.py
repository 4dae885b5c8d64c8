#!/usr/bin/env python3
"""A desk on a slow link is cut off for 11 s. Near the end a new topic has a burst, and then one member restarts. The other is
healthy. While the desk fetches the burst from that one, it is told `Current`. In the control no member restarts."""

import itertools
import time

from members import desk, member, publish, start  # noqa: F401
from rig import CONTROL, main, need, verdict

MESSAGES = 8


def current_too_soon_for(screen):
    events = [it for it in screen.lines if it.get("topic") == "train.1A01"]
    need(ends := [it["time"] for it in events if it["seq"] == 1 + MESSAGES], "the burst did not come")
    early = itertools.pairwise(it for it in events if it["time"] <= ends[0])
    return round(sum(after["time"] - it["time"] for it, after in early if it["what"] == "Current"), 2)


def scene(rig):
    screens = {host: rig.role(host, desk) for host in ("d1", "d2", "d3", "d4", "d5")}
    a, b = start(rig, "a"), start(rig, "b")
    for host, screen in screens.items():
        rig.run(*f"tc qdisc add dev to-{host} root tbf rate 5mbit burst 20k latency 50ms".split())
        screen.expect("ready")
    publish([a, b], "train.early 1 1 100")
    time.sleep(2)
    for host in screens:
        rig.cut(host)
    time.sleep(9)
    publish([a, b], f"train.1A01 2 {1 + MESSAGES} 60000")
    time.sleep(0.5)
    if not CONTROL:
        b.kill()
        b = start(rig, "b", 1 + MESSAGES)
    time.sleep(1.5)
    for host in screens:
        rig.mend(host)
        time.sleep(0.01)
    time.sleep(9)
    spells = [*map(current_too_soon_for, screens.values())]
    return verdict("`Current` follows the burst", f"it was current for {spells} s before that", max(spells) > 0.1)


if __name__ == "__main__":
    main(scene)
