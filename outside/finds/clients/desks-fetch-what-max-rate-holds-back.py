#!/usr/bin/env python3
"""`pub` is given a file. Eight desks are behind one link, and its `max_rate` is 0.9 of that, as the guide advises. The desks
fetch the messages that are waiting their turn, and get them again when that comes. So the link overflows, and they lose some.
In the control the input comes at 0.8 of the rate. WIDE=1 makes the link wide, to count the copies."""

import json
import os
import subprocess
import time

from rig import CONTROL, main, need, verdict

RATE = int(os.environ.get("RATE", "200000"))
COUNT, LINE = 15 * RATE // 1000, "x" * 1000
DESKS = int(os.environ.get("DESKS", "8"))
WIDE = os.environ.get("WIDE") == "1"


def scene(rig):
    command = rig.lib / "lineside"
    desks = [rig.start("site", command, "sub", "plan") for _ in range(DESKS)]
    bits = 10**9 if WIDE else int(8 * RATE / 0.9)
    rig.run(*f"tc qdisc add dev to-site root tbf rate {bits} burst 16k latency 100ms".split())
    publisher = rig.start("feed", command, "pub", "plan", "--name", "timetable", LINESIDE_MAX_RATE=str(RATE))
    time.sleep(2)
    for _ in range(COUNT):
        publisher.tell(LINE)
        if CONTROL:
            time.sleep(len(LINE) / (0.8 * RATE))
    publisher.popen.stdin.close()
    need(publisher.popen.wait(60) == 0, "`pub` failed")
    (link,) = json.loads(subprocess.check_output("tc -s -j qdisc show dev to-site".split()))
    copies = round(link["bytes"] / (COUNT * len(LINE)), 2)
    lost = [COUNT - sum(LINE in it["what"] for it in desk.lines) for desk in desks]
    came = f"{copies} times the file's bytes, {link['drops']} packets dropped, and the desks lost {lost}"
    return verdict("the link carries the file about once, and no desk loses any", came, copies > 1.6 or any(lost))


if __name__ == "__main__":
    main(scene)
