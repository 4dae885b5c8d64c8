#!/usr/bin/env python3
"""Runs a publisher whose two links are narrow through seeded faults of one LAN at a time. Either link can carry the load.

    fuzz_lans.py BIN_DIR INCLUDE_DIR [SEED [NAME=VALUE...]]

The first line that it prints has the names, and the values that the seed drew. `full` is the load as a percentage of the
narrower link, and with `flood` only `max_rate` keeps it to that. No desk may lose a message. CONTROL=1: no faults.
"""

import random
import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Host, lan, main, sh
from wan import begin_in, desk, feed, sleep_until, without_multicast

dice = random.Random(int(sys.argv[3]) if sys.argv[3:] else 1)
CHOICES = {
    "megabits0": [5, 20, 20, 200],
    "megabits1": [5, 20, 20],
    "queue": [10, 100, 2000],
    "full": [15, 30, 60],
    "tick": [1, 100, 1000],
    "size": [0, 0, 20000],
    "topics": [1, 50],
    "flood": [0, 0, 1],
    "peers": [0, 1],
    "feeds": [1, 1, 3],
}
GIVEN = dict(it.split("=") for it in sys.argv[4:])
RUN = {name: int(GIVEN.get(name, dice.choice(values))) for name, values in CHOICES.items()}
SECONDS = 28


def scene():
    lan(0)
    lan(1)
    source, hosts, both = Host(2), [Host(2) for _ in range(3)], {"interfaces": "eth0,eth1"}

    def shape(number, kilobits=0):
        rate = kilobits or RUN[f"megabits{number}"] * 1000
        limit = 15000 + RUN[f"megabits{number}"] * 125 * RUN["queue"]
        source.sh(f"tc qdisc replace dev eth{number} root tbf rate {rate}kbit burst 6k limit {limit}")

    def disturb(kind, number, begins):
        state = "down" if begins else "up"
        if kind in ("crawl", "stuck", "half"):
            shape(number, begins * {"crawl": 100, "stuck": 1, "half": int(load * 0.004)}[kind])
        elif kind == "down":
            source.sh(f"ip link set eth{number} {state}")
        elif kind == "unplug":
            sh(f"ip link set {source.name}-{number} {state}")
        else:
            (source if kind == "switch" else hosts[1]).cut(f"lan{number}" if begins else None)

    shape(0)
    shape(1)
    peers = without_multicast(hosts[2], [source]) if RUN["peers"] else {}
    load = min(RUN["megabits0"], RUN["megabits1"]) * 1250 * RUN["full"] / (1 + RUN["peers"])
    share = max(50000 * RUN["flood"], load / RUN["feeds"])
    rate = max(1, int(share / ((RUN["size"] or 240) * 1.1 + 30)))
    settings = {name: RUN[name] for name in ("tick", "size", "topics")} | both
    settings |= {"max_rate": int(share), "tick": 1000 * SECONDS} if RUN["flood"] else {}
    begin_in(2)
    desks = [desk(host, **both, **(peers if host is hosts[2] else {})) for host in hosts]
    feeds = [feed(source, f"f{index}", rate, SECONDS, **settings) for index in range(RUN["feeds"])]
    kinds, faults = GIVEN.get("faults", "crawl,stuck,half,down,unplug,switch,desk").split(","), []
    for at in () if CONTROL else (4, 10, 16, 22):
        faults.append((dice.choice(kinds), dice.randrange(2)))
        sleep_until(at)
        disturb(*faults[-1], True)
        sleep_until(at + 3)
        disturb(*faults[-1], False)
    owed = rate * SECONDS * RUN["feeds"]
    for second in range(SECONDS + 1, SECONDS + 14):
        sleep_until(second)
        if all(sum(it.totals()) == owed for it in desks):
            break
    print("==", *sys.argv[3:4], *(f"{name}={value}" for name, value in RUN.items()), faults)
    wrong = [" ".join([it.id, *line]) for it in feeds + desks for line in it.lines("WRONG")[:2]]
    for it in desks:
        print("    ", *(it.worst_ms(at, at + 2) for at in range(0, second, 2)), "Silent", len(it.lines("Silent")))
        wrong += [f"{it.id} got {it.totals()[0]} of {owed}"] * (it.totals()[0] != owed)
    return wrong


main(scene)
