#!/usr/bin/env python3
"""Four times, desks are cut off for 3.5 s, in which a train comes and goes. After its 20 messages one member restarts and
declares it, and 0.6 s later both retire it. The other member is healthy, yet some desks get `Retired` with no message, and
only then an open loss notice. In the control no member restarts."""

import time

from members import desk, member, publish, start  # noqa: F401
from rig import CONTROL, main, need, verdict


def scene(rig):
    desks = [rig.role("desk", desk) for _ in range(6)]
    a, b = start(rig, "a"), start(rig, "b")
    for it in desks:
        it.expect("ready")
    publish([a, b], "train.early 1 1 100")
    trains = [f"train.1A0{index}" for index in range(4)]
    for train, base in zip(trains, range(1, 200, 21)):
        time.sleep(2)
        cut_at = time.monotonic()
        rig.cut("desk")
        for number in range(base + 1, base + 21):
            publish([a, b], f"{train} {number} {number} 100")
            time.sleep(0.05)
        if not CONTROL:
            b.kill()
            b = start(rig, "b", base + 20)
            publish([b], f"{train} 1 0 0")
        time.sleep(0.6)
        publish([a, b], f"{train} {base + 21} {base + 20} 0 retire")
        time.sleep(1.5)
        rig.mend("desk")
        need(time.monotonic() - cut_at < 6, "a cut lasted too long")
    time.sleep(13)
    stories = [[e for e in it.lines if train in (e.get("stream"), e.get("topic"))] for it in desks for train in trains]
    short = [it for it in stories if sum(e["what"] == "Message" for e in it) < 20]
    example = [(e["what"], e["seq"] or e["first"], e["last"], e["cause"]) for it in short[:1] for e in it]
    return verdict("20 messages of each train", f"{len(short)} of {len(stories)} were short: {example}", short)


if __name__ == "__main__":
    main(scene)
