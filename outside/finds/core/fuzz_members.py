#!/usr/bin/env python3
"""Runs a feed of members and ten desks, some with `max_age`, `peers` or `publishers_file`, through seeded faults.

    fuzz_members.py BIN_DIR INCLUDE_DIR [SEED [NAME=VALUE...]]

The first line that it prints has the names, and the values that the seed drew. One member has a fault or is refused at a time,
and `calm` tenths of a second pass before the next. judge_members.py checks the records. CONTROL=1: no faults.
"""

import heapq
import itertools
import json
import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, HERE, Host, Node, lan, main, now, work, write_list
from wan import Line, without_multicast

dice = random.Random(int(sys.argv[3]) if sys.argv[3:] else 1)
CHOICES = {
    "members": [2, 2, 3],
    "window": [3, 5, 10],
    "lans": [1, 1, 2],
    "key": [0, 0, 1],
    "loss": [0, 10, 30],
    "lines": [0, 1],
    "list": [0, 1, 1],
    "churn": [0, 1],
    "skips": [0, 0, 1],
    "calm": [20],
    "seconds": [36],
}
GIVEN = {name: int(value) for name, value in (it.split("=") for it in sys.argv[4:])}
RUN = {name: dice.choice(values) for name, values in CHOICES.items()} | GIVEN
WINDOW, SECONDS = RUN["window"], RUN["seconds"]
RATES = {"m.a": 200, "m.b": 20, "m.c": 2, "m.d": 0.3, "m.big": 0.7, "s.a": 50, "s.b": 0.5}
record = RUN | {"rates": RATES, "lives": [], "desks": [], "faults": []}
agenda, order, clock, common = [], itertools.count(), 0, {"window": f"{WINDOW}s"}


def later(seconds, act):
    heapq.heappush(agenda, (clock + seconds, next(order), act))


def fault(kind, who, seconds, begin, end):
    entry = {"kind": kind, "who": who, "from": now()}
    record["faults"].append(entry)
    begin()
    later(seconds, lambda: (end(), entry.update(to=now())))


class Member:
    def __init__(self, name):
        self.name, self.host = name, Host(RUN["lans"])

    def start(self):
        self.node = Node(self.host, "pub", "feed", self.name, 500, 0, wait=False, **common)
        record["lives"].append({"id": self.node.id, "name": self.name, "host": self.host.name})
        back = dice.choice([0, 0, 1000000])
        declarations = [f"{'state' if it[0] == 's' else 'declare'} {it}" for it in RATES]
        flows = [f"flow {it} {rate} {record['origin']} {back} {int(rate * SECONDS)}" for it, rate in RATES.items()]
        self.node(f"lag {dice.choice([0, 0, 5, 40])}", *declarations, *flows, "complete")


class Desk:
    busy_until = 0

    def __init__(self, kind, max_age, traits, members):
        self.kind, self.max_age, self.traits, self.host = kind, max_age, traits, Host(RUN["lans"])
        if RUN["lines"] and "f" in traits and dice.random() < 0.6:
            self.traits += "w"
            for number in self.host.lans:
                Line(self.host, number, delay=dice.choice([2, 15]), jitter=dice.choice([2, 15]), reorders=1)
        self.settings = without_multicast(self.host, [it.host for it in members]) if "p" in traits else {}
        self.settings |= {"publishers_file": work("list.toml")} if "l" in traits else {}

    def start(self):
        self.node, self.held = Node(self.host, self.kind, wait=False, **common, **self.settings), {}
        record["desks"].append({"id": self.node.id, "kind": self.kind, "host": self.host.name, "traits": self.traits})
        if self.kind != "sub":
            self.node("watch 1 s.> feed", "probe s.a k3", "probe s.a k4")
        elif RUN["churn"]:
            self.toggle()
        else:
            self.node(f"sub 1 m.> 0 {self.max_age}")

    def toggle(self):
        pattern = dice.choice(["m.>", "m.a", "m.b", "m.c", "m.d"])
        if pattern in self.held:
            self.node(f"unsub {self.held.pop(pattern)}")
        else:
            self.held[pattern] = next(order) % 4096
            self.node(f"sub {self.held[pattern]} {pattern} 0 {dice.choice([0, self.max_age, self.max_age])}")


def disturb(it, kind, seconds):
    node, host = it.node, it.host
    who, begin, end = {
        "kill": (node.id, node.kill, it.start),
        "close": (node.id, lambda: node("close"), it.start),
        "pause": (node.id, node.pause, node.resume),
        "hang": (node.id, lambda: node(f"hang {int(seconds * 1000)}"), lambda: None),
        "skip": (node.id, lambda: node("skip 100"), lambda: None),
    }.get(kind, (host.name, lambda: host.cut(kind), host.mend))
    fault(kind, who, seconds, begin, end)


def disturb_a_member(members):
    it, seconds = dice.choice(members), dice.choice([0.05, 0.4, 1, 1.5, 2.5, WINDOW * 1.3])
    kinds = "kill kill close pause hang both in out".split() + ["refuse"] * 5 * RUN["list"] + ["skip"] * RUN["skips"]
    kind = dice.choice(kinds)
    if clock + seconds > SECONDS - 2:
        return
    if kind == "refuse":
        pattern = dice.choice([">", ">", "m.>", "s.>", "*.a", "*.b"])
        others = [f"feed/{other.name}" for other in members if other is not it]
        rule = f'{{ pattern = "{pattern}", names = {json.dumps(others)} }}'
        fault(f"refuse {pattern}", it.node.id, seconds, lambda: write_list(rule), write_list)
    else:
        disturb(it, kind, seconds)
    later(seconds + (kind == "refuse") + RUN["calm"] / 10, lambda: disturb_a_member(members))


def disturb_a_desk(desks):
    later(dice.expovariate(1.2), lambda: disturb_a_desk(desks))
    it, seconds = dice.choice(desks), dice.choice([0.05, 0.2, 0.6, 1, WINDOW * 0.4, WINDOW * 1.2])
    if "f" in it.traits and it.busy_until < clock < SECONDS - 2 - seconds:
        it.busy_until = clock + seconds + 2
        disturb(it, dice.choice("kill pause hang both both in out multicast".split()), seconds)


def churn(desks):
    if clock < SECONDS - 2:
        later(dice.expovariate(3), lambda: churn(desks))
        if (it := dice.choice(desks)).kind == "sub" and it.node.process.poll() is None:
            it.toggle()


def scene():
    global clock
    for number in range(RUN["lans"]):
        lan(number)
    if RUN["lans"] > 1:
        common["interfaces"] = "eth0,eth1"
    if RUN["key"]:
        common["key_file"] = work("key")
        subprocess.run([sys.argv[1] + "/lineside", "keygen", work("key")], check=True, capture_output=True)
    members = [Member(name) for name in "abc"[: RUN["members"]]]
    # The traits are f for faults, l for the list, p for peers and w for a line.
    kinds = [("sub", 0, "l"), ("sub", 200, "pl"), ("sub", 0, "fp"), ("sub", 0, "fl"), ("sub", 200, "f")]
    kinds += [("sub", 1000, "fpl"), ("watch", 0, "pl"), ("watch", 0, "fl"), ("map", 0, "fp"), ("map", 0, "l")]
    desks = [Desk(*it, members) for it in kinds]
    for it in desks if RUN["loss"] else []:
        it.host.lose(RUN["loss"])
    write_list()
    time.sleep(1.2)
    record["origin"] = now() + 1500000
    for it in desks + members:
        it.start()
    if not CONTROL:
        later(1, lambda: disturb_a_member(members))
        later(1, lambda: disturb_a_desk(desks))
    if RUN["churn"]:
        churn(desks)
    while agenda and agenda[0][0] < SECONDS:
        clock, _, act = heapq.heappop(agenda)
        time.sleep(max(0, clock - (now() - record["origin"]) / 1e6))
        act()
    time.sleep(SECONDS + WINDOW + 1 - (now() - record["origin"]) / 1e6)
    record["died"] = [it.node.id for it in desks + members if it.node.process.poll() is not None]
    record["last"] = [it.node.id for it in desks]
    for it in desks + members:
        it.node.kill()
    with open(work("run.json"), "w") as file:
        json.dump(record, file)
    print("==", *sys.argv[3:4], *(f"{name}={value}" for name, value in RUN.items()))
    subprocess.run([sys.executable, f"{HERE}/judge_members.py", work()], check=True)
    with open(work("verdict.json")) as file:
        return list(json.load(file)["broken"])


main(scene, SECONDS + 100)
