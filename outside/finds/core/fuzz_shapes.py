#!/usr/bin/env python3
"""Lets members, twins, strays and plain publishers of one name do anything, while desks and their list do too. Then all close,
and two members begin anew. No desk may die, and each must end with just their messages and picture.

    fuzz_shapes.py BIN_DIR INCLUDE_DIR [SEED]

CONTROL=1: only the ending.
"""

import itertools
import random
import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, Host, Node, lan, main, work, write_list

dice, serials = random.Random(int(sys.argv[3]) if sys.argv[3:] else 1), itertools.count(2)
TOPICS = ["m.a", "m.b", "m.c", "s.a", "s.b", "s.c"]
ROLES = [("feed", "a"), ("feed", "b"), *dice.sample([("feed", "a"), ("feed", "c"), ("feed", "-"), ("other", "-")], 2)]
NAMES = ["feed", "feed/a", "feed/b", "other"]
HAS_LIST = dice.random() < 0.6


class Source:
    def __init__(self, role):
        self.role, self.host = role, Host()
        self.start()

    def start(self, run=None):
        self.node = Node(self.host, "pub", *self.role, 500, 0, run or dice.choice([1, 1, 2]), wait=False, window="2s")
        self.topics, self.number, self.is_complete = set(), 0 if run else dice.choice([0, 0, 0, 20]), False
        self.tell_position("after")

    def tell_position(self, how):
        self.node(*[f"{how} {self.number}"] * (self.role[1] != "-"))

    def act(self):
        topic, node, draw = dice.choice(TOPICS), self.node, dice.random()
        if draw < 0.03:
            node.resume()
            node.kill() if draw < 0.015 else node("close")
            self.start()
        elif draw < 0.06:
            self.host.cut(dice.choice([None, None, None, None, "both", "in", "out"]))
        elif draw < 0.16:
            node.pause() if draw < 0.07 else node.resume()
        elif draw < 0.3:
            node(*(commands := dice.choice([["alive 0", "gone"], ["alive 0"]] + [["alive 1", "complete"]] * 8)))
            self.is_complete |= "complete" in commands
        elif topic not in self.topics:
            node(f"{'state' if topic[0] == 's' else 'declare'} {topic}")
            self.topics.add(topic)
        elif draw < 0.42:
            node(f"retire {topic}")
            self.topics.remove(topic)
            self.number += 1
        elif topic[0] == "s" and not self.is_complete:
            node(f"pub {topic} {self.number}")
        else:
            self.number += dice.choice([0, 0, 0, 0, 2])
            self.tell_position("unused")
            first, self.number = self.number + 1, self.number + dice.choice([1, 1, 6])
            node(f"pub {topic} {first} {self.number}")


class Desk:
    def __init__(self, kind):
        self.kind, self.held = kind, []
        self.node = Node(Host(), kind, window="2s", publishers_file=work("list.toml"))

    def act(self):
        node, draw = self.node, dice.random()
        if draw < 0.1:
            node.host.cut(dice.choice([None, None, None, "both"]))
        elif draw < 0.2:
            node(dice.choice(["hang 300", "hang 30", f"forget {dice.choice(NAMES)}"]))
        elif len(self.held) > dice.randrange(4):
            self.drop()
        else:
            self.held.append(next(serials))
            if self.kind == "sub":
                options = dice.choice(["", "", "500", "9000", "0 100"])
                node(f"sub {self.held[-1]} {dice.choice(['>', 'm.>', *TOPICS])} {options}")
            else:
                node(f"watch {self.held[-1]} {dice.choice(['>', *TOPICS[3:]])} {dice.choice(['', '', *NAMES])}")

    def drop(self):
        self.node(f"un{'sub' if self.kind == 'sub' else 'watch'} {self.held.pop(dice.randrange(len(self.held)))}")

    def judge(self):
        if self.node.process.poll() is not None:
            with open(work(self.node.id + ".err")) as file:
                return ["died: " + file.read()[-500:]]
        if self.kind == "sub":
            got = [(it[5], int(it[7])) for it in self.node.lines("M") if it[8] == "1"]
            missing = [topic for topic in TOPICS[:2] if [n for it, n in got if it == topic] != [1, 2, 3]]
            return [f"lacks {missing}"] * bool(missing) + ["is behind"] * (self.node.lines("fresh")[-1][3] != "1")
        values, status = [it[4:6] for it in self.node.lines("get")[-2:]], self.node.lines("status")[-1][3:]
        wrong = [f"has {values}"] * (self.kind == "map" and sorted(values) != [["0", "0"], ["1", "77"]])
        return wrong + [f"has the status {status}"] * (status[:2] != ["1", "1"])


def scene():
    lan()
    write_list()
    desks = [Desk(it) for it in ("sub", "sub", "watch", "map", "map")]
    sources, until = [Source(it) for it in ROLES], time.monotonic() + 20 * (not CONTROL)
    try:
        while time.monotonic() < until:
            time.sleep(0.01)
            dice.choice(sources * 8 + desks).act()
            if HAS_LIST and dice.random() < 0.01:
                names = dice.sample(NAMES, dice.randrange(4))
                write_list(f'{{ pattern = "{dice.choice([">", "*.a", "*.b"])}", names = {names} }}')
        write_list()
        for it in sources + desks:
            it.node.host.mend()
            it.node.resume()
        for it in desks:
            it.node("sub 1 m.>", "probe m.a") if it.kind == "sub" else it.node("watch 1 s.> feed")
            it.node(*["probe s.a k", "probe s.c k19"] * (it.kind == "map"))
            while it.held:
                it.drop()
        for it in sources:
            it.node("alive 1")
        time.sleep(6)
        for it in sources:
            it.node("close")
        time.sleep(4)
        for it in sources[:2]:
            it.start(run=3)
            it.node("life 1", "declare m.a", "declare m.b", "state s.a", "put s.a 0 k 77", "complete", "pub m.a 1 3")
        time.sleep(3)
        for it in sources[:2]:
            it.node("shift 3", "pub m.b 1 3")
        time.sleep(5)
    except BrokenPipeError:
        desks = [it for it in desks if it.node.process.poll() is not None]
        if not desks:
            raise
    return [f"{it.node.id} {what}; {ROLES[2:]}, list {HAS_LIST}" for it in desks for what in it.judge()]


main(scene)
