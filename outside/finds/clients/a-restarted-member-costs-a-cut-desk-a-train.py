#!/usr/bin/env python3
"""Five times, desks are cut off for 3 s, in which a train comes and goes. One member restarts just before the train's last
message. The other is healthy and has all 21, yet some desks get one message and a loss notice for the other 20.
In the control no member restarts."""

import time

from members import desk, member, publish, start  # noqa: F401
from rig import CONTROL, main, need, verdict


def scene(rig):
    desks = [rig.role("desk", desk) for _ in range(6)]
    a, b = start(rig, "a"), start(rig, "b")
    for it in desks:
        it.expect("ready")
    publish([a, b], "train.early 1 1 100")
    trains = [f"train.1A0{index}" for index in range(5)]
    for train, base in zip(trains, range(1, 200, 22)):
        time.sleep(2)
        cut_at = time.monotonic()
        rig.cut("desk")
        for number in range(base + 1, base + 21):
            publish([a, b], f"{train} {number} {number} 100")
            time.sleep(0.05)
        if not CONTROL:
            b.kill()
            b = start(rig, "b", base + 20)
        publish([a, b], f"{train} {base + 21} {base + 21} 100 retire")
        time.sleep(1.5)
        rig.mend("desk")
        need(time.monotonic() - cut_at < 6, "a cut lasted too long")
    time.sleep(13)
    stories = [[e for e in it.lines if e.get("stream") == train] for it in desks for train in trains]
    short = [it for it in stories if sum(e["what"] == "Message" for e in it) < 21]
    example = [(e["what"], e["seq"] or e["first"], e["last"], e["cause"]) for it in short[:1] for e in it]
    return verdict("21 messages of each train", f"{len(short)} of {len(stories)} were short: {example}", short)


if __name__ == "__main__":
    main(scene)
