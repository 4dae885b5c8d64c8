#!/usr/bin/env python3
"""Runs feeds of two members at a heavy load. A member has a fault at 3 s, and the second desk has one at 12 s.

    fuzz_load.py BIN_DIR INCLUDE_DIR [NAME=VALUE...]

The first line that it prints has the names. No desk may lose a message. It prints each desk's worst delay in milliseconds for
every second, and the share of a core that it took. CONTROL=1: no faults.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Host, lan, main
from wan import Line, begin_in, desk, feed, sleep_until, without_multicast

RUN = {"rate": 200000, "feeds": 1, "topics": 50, "tick": 1, "members": "ab", "member": "cut", "desk": "cut"}
RUN |= {"member_for": 4, "desk_for": 4, "max_age": 0, "peers": 0, "loss": 10, "delay": 0, "megabits": 0, "seconds": 24}
RUN |= {name: type(RUN[name])(value) for name, value in (it.split("=") for it in sys.argv[3:])}


def disturb(nodes, kind, at, seconds):
    sleep_until(at)
    for it in nodes:
        {"cut": it.host.cut, "pause": it.pause, "kill": it.kill}[kind]()
    sleep_until(at + seconds)
    for it in nodes:
        it.resume() if kind == "pause" else it.host.mend()


def scene():
    lan()
    sources, hosts, seconds = [Host() for _ in RUN["members"]], [Host(), Host()], RUN["seconds"]
    if RUN["delay"]:
        Line(hosts[1], delay=RUN["delay"], jitter=RUN["delay"] / 5, megabits=RUN["megabits"])
    for host in hosts if RUN["loss"] else []:
        host.lose(RUN["loss"])
    settings = without_multicast(hosts[1], sources) if RUN["peers"] else {}
    begin_in(2)
    desks, rate = [desk(hosts[0]), desk(hosts[1], max_age=RUN["max_age"], **settings)], RUN["rate"] // RUN["feeds"]
    members = [
        [feed(host, f"f{index}", rate, seconds, name, RUN["topics"], RUN["tick"]) for index in range(RUN["feeds"])]
        for host, name in zip(sources, RUN["members"])
    ]
    for nodes, name, at in () if CONTROL else ((members[0], "member", 3), (desks[1:], "desk", 12)):
        if RUN[name] != "none":
            disturb(nodes, RUN[name], at, RUN[name + "_for"])
    owed = rate * seconds * RUN["feeds"]
    for second in range(seconds + 1, seconds + 14):
        sleep_until(second)
        if all(sum(it.totals()) == owed for it in desks):
            break
    print("==", *(f"{name}={value}" for name, value in RUN.items()))
    wrong = [" ".join([it.id, *line]) for it in desks for line in it.lines("WRONG")[:2]]
    for it in desks:
        with open(f"/proc/{it.process.pid}/stat") as file:
            percent = sum(map(int, file.read().split()[13:15])) // second
        print(f"  {it.totals()} {percent}%:", *(it.worst_ms(at, at + 1) for at in range(second)))
        wrong += [f"{it.id} got {it.totals()[0]} of {owed}"] * (sum(it.totals()[:2]) != owed)
    return wrong


main(scene)
