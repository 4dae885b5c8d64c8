#!/usr/bin/env python3
"""Runs seeded loads to desks behind lines with delay, jitter and loss. Each has at most one fault, of under half a window.

    fuzz_lines.py BIN_DIR INCLUDE_DIR [SEED [NAME=VALUE...]]

The first line that it prints has the names, and the values that the seed drew. No desk may lose a message.
It also prints each desk's worst delay in milliseconds, for every two seconds. CONTROL=1: no lines and no faults.
"""

import random
import subprocess
import sys
from collections import Counter
from functools import partial

sys.dont_write_bytecode = True
from rig import CONTROL, Host, lan, main, work
from wan import Line, begin_in, desk, feed, sleep_until, without_multicast

dice = random.Random(int(sys.argv[3]) if sys.argv[3:] else 1)
CHOICES = {
    "lans": [1, 1, 2],
    "feeds": [1, 2, 4],
    "members": [0, 2],
    "rate": [40, 400, 2000, 6000],
    "topics": [1, 10, 200],
    "tick": [1, 1, 100, 1000],
    "size": [0, 0, 0, 3000, 40000],
    "key": [0, 0, 1],
    "paced": [0, 0, 1, 2],
    "desks": [4],
    "seconds": [22],
}
GIVEN = {name: int(value) for name, value in (it.split("=") for it in sys.argv[4:])}
RUN = {name: dice.choice(values) for name, values in CHOICES.items()} | GIVEN
RATE = max(1, RUN["rate"] * 240 // (RUN["size"] or 240) // RUN["feeds"])
FEED_BYTES = RATE * ((RUN["size"] or 240) * 1.1 + 60)


def draw_line():
    megabits = 1 + FEED_BYTES * RUN["feeds"] * (RUN["members"] or 1) * 8e-6
    return {
        "delay": dice.choice([1, 5, 20, 60]),
        "jitter": dice.choice([0, 2, 10, 40]),
        "reorders": dice.choice([0, 1]),
        "loss": dice.choice([0, 10, 10, 50]),
        "megabits": round(dice.choice([0, 4, 10]) * megabits),
        "queue": dice.choice([20, 100, 500]),
    }


def scene():
    lans, seconds = RUN["lans"], RUN["seconds"]
    common = {"interfaces": "eth0,eth1"} if lans > 1 else {}
    for number in range(lans):
        lan(number)
    if RUN["key"]:
        common["key_file"] = work("key")
        subprocess.run([sys.argv[1] + "/lineside", "keygen", work("key")], check=True, capture_output=True)
    sources, hosts, agenda, desks = [Host(lans), Host(lans)], [], [], []
    for host in sources if RUN["paced"] == 2 else []:
        for number in range(lans):
            bits = int(dice.choice([6, 12]) * (FEED_BYTES * RUN["feeds"] * 8 + 1e6))
            host.sh(f"tc qdisc add dev eth{number} root tbf rate {bits} burst 15k latency 200ms")
    for index in range(RUN["desks"] + 1):
        host = Host(lans)
        lines = [draw_line() for _ in range(lans if index and not CONTROL else 0)]
        for number, line in enumerate(lines):
            Line(host, number, **line)
        hosts.append((host, lines, without_multicast(host, sources) if index == 1 else {}))
    begin_in(2)
    for index, (host, lines, settings) in enumerate(hosts):
        max_age = dice.choice([0, 500, 2000]) if index == 2 else 0
        it = desk(host, max_age=max_age, **common, **settings)
        fault = dice.choice(["none", "both", "both", "in", "out", "pause"] + ["lan0", "lan1"] * (lans - 1))
        at, length = round(dice.uniform(2, 6), 1), dice.choice([0.3, 2, 4])
        if not lines or fault == "none":
            fault = "none"
        elif fault == "pause":
            agenda += [(at, it.pause), (at + length, it.resume)]
        else:
            agenda += [(at, partial(host.cut, fault)), (at + length, host.mend)]
        shape = " ".join("/".join(map(str, line.values())) for line in lines)
        desks.append((it, f"{it.id} [{shape}] {' '.join(settings)} max_age {max_age}, {fault} at {at} for {length}"))
    shape = {name: RUN[name] for name in ("topics", "tick", "size")} | common
    shape |= {"max_rate": int(max(60000, 2 * FEED_BYTES))} if RUN["paced"] == 1 else {}
    feeds = [
        feed(sources[(index + place) % 2], f"f{index}", RATE, seconds, member, **shape)
        for index in range(RUN["feeds"])
        for place, member in enumerate("ab" if RUN["members"] else "-")
    ]
    if RUN["members"] and not CONTROL:
        at = round(dice.uniform(2, 12), 1)
        steps = dice.choice([[(at, feeds[0].kill)], [(at, feeds[0].pause), (at + 3, feeds[0].resume)]])
        agenda += steps
        RUN[steps[0][1].__name__] = at
    for at, act in sorted(agenda, key=lambda it: it[0]):
        sleep_until(at)
        act()
    owed = RATE * seconds * RUN["feeds"]
    for second in range(seconds + 1, seconds + 14):
        sleep_until(second)
        if all(sum(it.totals()) == owed for it, _ in desks):
            break
    print("==", *sys.argv[3:4], *(f"{name}={value}" for name, value in RUN.items()))
    wrong = [" ".join([it.id, *line]) for it in feeds for line in it.lines("WRONG")]
    for it, story in desks:
        got, too_old, lost = it.totals()
        notices = Counter(line[1] for line in it.lines("Silent", "SpareLost", "Disagreement", "OverBudget"))
        print(f"{story}: {got}/{too_old}/{lost}", dict(notices) or "")
        print("    ", *(it.worst_ms(at, at + 2) for at in range(0, second, 2)))
        wrong += [" ".join([it.id, *line]) for line in it.lines("WRONG")[:2]]
        wrong += [f"{it.id} lost {lost}, and lacks {owed - got - too_old - lost} more"] * (got + too_old != owed)
    return wrong


main(scene, RUN["seconds"] + 60)
