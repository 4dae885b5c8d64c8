#!/usr/bin/env python3
"""Runs a feed of members whose topics come and go, through seeded faults, and checks the desks' records.

    fuzz_trains.py BIN_DIR INCLUDE_DIR [SEED [NAME=VALUE...]]

The first line that it prints has the names, and the values that the seed drew. One member has a fault or is refused at a time.
Desks have `max_age`, `peers` or `publishers_file`, and with `churn` they renew their subscriptions and watches. CONTROL=1: no faults.
"""

import heapq
import itertools
import json
import random
import sys
import time
from collections import Counter, defaultdict

sys.dont_write_bytecode = True
from rig import CAUSES, CONTROL, Host, Node, lan, main, now, work, write_list
from wan import without_multicast

dice = random.Random(int(sys.argv[3]) if sys.argv[3:] else 1)
CHOICES = {"members": [2, 2, 3], "window": [2, 3, 5], "reuse": [0, 1], "list": [0, 1], "churn": [0, 1], "loss": [0, 10]}
RUN = {name: dice.choice(values) for name, values in CHOICES.items()} | {"seconds": 30}
RUN |= {name: int(value) for name, value in (it.split("=") for it in sys.argv[4:])}
WINDOW, SECONDS, SECOND, NEVER, MASK = RUN["window"], RUN["seconds"], 10**6, 1 << 62, (1 << 64) - 1
agenda, order, clock, origin = [], itertools.count(), 0, 0
trains, running, members, lives, clients, faults = [], {}, [], [], [], []
published, tested, broken = defaultdict(dict), Counter(), defaultdict(list)


def later(seconds, act):
    heapq.heappush(agenda, (clock + seconds, next(order), act))


def at(moment):
    return f"{(moment - origin) / SECOND:.2f}"


class Train:
    def __init__(self, name, seconds, rate):
        self.name, self.life, self.rate, self.last = name, len(trains) + 1, rate, int(seconds * rate)
        self.began, self.ended = now(), NEVER
        trains.append(self)
        running[name] = self
        for it in members:
            it.tell(*self.commands(NEVER))
        if clock + seconds < SECONDS:
            later(seconds, self.end)

    def commands(self, back):
        last = min(self.last, int((origin + SECONDS * SECOND - self.began) / SECOND * self.rate))
        flow = f"flow {self.name} {self.rate} {self.began} {back} {last} {self.life}"
        return f"{'state' if self.name[0] == 's' else 'declare'} {self.name}", flow

    def end(self):
        self.ended = now()
        del running[self.name]
        for it in members:
            it.tell(f"retire {self.name} {self.last}")


class Member:
    node = None

    def __init__(self, name):
        self.name, self.host = name, Host()

    def tell(self, *commands):
        if self.node:
            self.node(*commands)

    def start(self):
        self.node = Node(self.host, "pub", "feed", self.name, 500, 0, wait=False, window=f"{WINDOW}s")
        lives.append(self.node)
        back = dice.choice([0, 0, SECOND, NEVER])
        self.tell(*(command for it in running.values() for command in it.commands(back * (it.name[0] == "m"))))
        self.tell("complete")


class Desk:
    busy_until = 0

    def __init__(self, kind, max_age, traits):
        """The traits are f for faults, l for the list and p for peers."""
        self.kind, self.max_age, self.traits, self.host, self.serial = kind, max_age, traits, Host(), 0
        self.settings = without_multicast(self.host, [it.host for it in members]) if "p" in traits else {}
        self.settings |= {"publishers_file": work("list.toml")} if "l" in traits else {}
        if RUN["loss"]:
            self.host.lose(RUN["loss"])

    def start(self):
        self.node = Node(self.host, self.kind, wait=False, window=f"{WINDOW}s", **self.settings)
        clients.append((self, self.node))
        self.subscribe()

    def subscribe(self):
        self.serial += 1
        rewind = 0 if self.max_age else dice.choice([0, 0, 1000])
        self.node(
            f"sub {self.serial} m.> {rewind} {self.max_age}" if self.kind == "sub" else f"watch {self.serial} s.> feed"
        )

    def drop(self):
        self.node(f"un{'sub' if self.kind == 'sub' else 'watch'} {self.serial}")


def disturb(it, kind, seconds):
    node, host = it.node, it.host
    others = json.dumps([f"feed/{other.name}" for other in members if other is not it])
    rule = f'{{ pattern = "{dice.choice([">", "m.>", "s.>", "*.t1", "*.main"])}", names = {others} }}'
    begin, end = {
        "kill": (node.kill, it.start),
        "close": (lambda: node("close"), it.start),
        "pause": (node.pause, node.resume),
        "hang": (lambda: node(f"hang {int(seconds * 1000)}"), lambda: None),
        "refuse": (lambda: write_list(rule), write_list),
        "renew": (lambda: it.drop(), lambda: it.subscribe()),
    }.get(kind, (lambda: host.cut(kind), host.mend))
    faults.append((it, node.id, f"{kind} {rule * (kind == 'refuse')}", now(), now() + seconds * SECOND))
    begin()
    if kind in ("kill", "close"):
        it.node = None
    later(seconds, end)


def disturb_a_member():
    seconds = dice.choice([0.05, 0.4, 1, 1.5, WINDOW * 1.3, WINDOW * 2.4])
    kind = dice.choice("kill close pause hang both in out".split() + ["refuse"] * 4 * RUN["list"])
    if clock + seconds < SECONDS - 2:
        disturb(dice.choice(members), kind, seconds)
        later(seconds + (kind == "refuse") + 2.5, disturb_a_member)


def disturb_a_desk(desks):
    later(dice.expovariate(1.2), lambda: disturb_a_desk(desks))
    it, seconds = dice.choice(desks), dice.choice([0.01, 0.2, 0.6, 1, WINDOW * 1.2, WINDOW * 2.4])
    kinds = "kill pause hang both both in out".split() * ("f" in it.traits) + ["renew"] * 3 * RUN["churn"]
    if kinds and it.busy_until < clock < SECONDS - 2 - seconds:
        it.busy_until = clock + seconds + 2
        disturb(it, dice.choice(kinds), seconds)


def dispatch():
    if clock < SECONDS - 2:
        later(dice.expovariate(5), dispatch)
        name = f"{dice.choice('ms')}.t{dice.randrange(6) if RUN['reuse'] else len(trains)}"
        if name not in running:
            Train(name, dice.choice([0.3, 1, 2, 6]), dice.choice([0.6, 4, 30]))


def rule(name, holds, node, moment, *details):
    tested[name] += 1
    if not holds:
        broken[name].append(f"{node.id}: {at(moment)} {' '.join(map(str, details))}")


def picture(number):
    """As in node.c."""
    keys = {}
    for n in range(1, number + 1):
        x = (n ^ n >> 31) * 0x9E3779B97F4A7C15 & MASK
        x = (x ^ x >> 29) * 0xD6E8FEB86659FD93 & MASK
        x ^= x >> 32
        keys[f"k{x % 40}"] = n * bool(x // 40 % 6)
    return {key: value for key, value in keys.items() if value}


def judge_subscriber(desk, node, own):
    got, losses, present, spans, behind, ticks = defaultdict(dict), defaultdict(list), {}, [], set(), []
    for words in node.lines():
        moment, kind = int(words[0]), words[1]
        here = (node, moment, *words[1:9])
        if kind == "M":
            topic, number, life = words[5], int(words[6]), int(words[8])
            rule("content", words[7] == words[6] and words[9] == "1", *here)
            rule("order", number > max(got[life], default=0), *here)
            rule("Retired between lives", present.setdefault(topic, life) == life, *here)
            present[topic], got[life][number] = life, moment
            age = moment - int(words[11]) - max(published[life][number])
            rule("max_age", not desk.max_age or age <= desk.max_age * 1000 + 20000, *here)
        elif kind == "Loss":
            last = NEVER if words[7] == "-1" else int(words[7])
            losses[words[4]].append((int(words[6]), last, CAUSES[int(words[8])], moment))
            rule("no loss without a fault", own or words[8] == "11", *here)
        elif kind == "Retired":
            life = present.pop(words[5], None)
            rule("Retired is true", not life or trains[life - 1].ended < moment, *here)
        elif kind == "sub":
            spans.append([int(words[6]), NEVER])
            present.clear()
        elif kind == "unsub":
            spans[-1][1] = moment
        elif kind in ("Behind", "Current"):
            (behind.add if kind == "Behind" else behind.discard)(words[5])
        elif kind == "tick" and not any(it[3] < moment < it[4] + SECOND / 5 for it in own if it[2][0] in "ph"):
            ticks.append((moment, set(behind)))
        elif kind in ("Disagreement", "NameConflict", "FAIL") or words[1:3] == ["Closed", "feed"]:
            rule("false " + kind, False, *here)
    if node is not desk.node:
        return
    rule("Current in the end", not all(it[1] for it in ticks[-20:]), node, moment, behind)
    for train in (it for it in trains if it.name[0] == "m"):
        is_untold = present.get(train.name) == train.life and spans[-1][0] < train.ended < NEVER
        rule("Retired in the end", not is_untold, node, train.ended, train.name)
        for number, times in published[train.life].items():
            first, here = min(times), (node, min(times), train.name, train.life, number)
            if not any(start < first < end - 0.3 * SECOND for start, end in spans):
                continue
            notices = [it[3] for it in losses[train.name] if it[0] <= number <= it[1] or it[1] == NEVER]
            notices = [it for it in notices + [it[3] for it in losses[">"]] if it > first - 3 * WINDOW * SECOND]
            told = got[train.life].get(number)
            rule("silent gap", told or any(it > first for it in notices), *here)
            for tick, standing in ticks if told and told > first + SECOND / 2 else ():
                is_wanted = any(start < first and tick < end for start, end in spans)
                if first + SECOND / 2 < tick < min([told, *notices]) - SECOND / 10 and is_wanted:
                    rule("late is Behind", standing & {train.name, ">"}, *here, "at", at(tick), "told", at(told))


def judge_watcher(desk, node, own):
    keys, numbers, highest, status, good_at, was_wrong = defaultdict(dict), {}, Counter(), None, 0, set()
    for words in node.lines():
        moment, kind = int(words[0]), words[1]
        here = (node, moment, *words[1:9])
        if kind in ("Put", "Delete", "InStep"):
            topic, key, number = words[4], words[5], int(words[6])
            keys[topic].pop(key, None)
            if kind == "Put":
                keys[topic][key] = (int(words[7]), int(words[8]))
            if kind == "InStep" or (number and desk.kind == "watch"):
                shown, numbers[topic] = {it[1] for it in keys[topic].values()}, number
                rule("picture", {k: v[0] for k, v in keys[topic].items()} == picture(number) and len(shown) < 2, *here)
                for life in shown if "l" not in desk.traits else ():
                    rule("never back", (life, number) >= highest.get(topic, (0, 0)), *here)
                    highest[topic] = (life, number)
        elif kind in ("OutOfDate", "Removed"):
            numbers.pop(words[4], None)
        elif kind == "unwatch":
            keys, numbers, highest, good_at = defaultdict(dict), {}, Counter(), 0
        elif kind == "status":
            status, wrong = words[3:5], set()
            if status == ["1", "1"] or not good_at or any(it[3] < moment < it[4] + 2 * SECOND for it in own):
                good_at = moment
            rule("complete and fresh", moment - good_at < 1.5 * SECOND, *here)
            states = [it for it in trains if it.name[0] == "s" and it.began < moment < it.ended + 0.6 * SECOND]
            if status == ["1", "1"]:
                wrong = {f"ghost {it}" for it in keys if keys[it] and all(it != other.name for other in states)}
                for it in (it for it in states if moment + SECOND / 10 < it.ended):
                    due = max((n for n, t in published[it.life].items() if min(t) < moment - SECOND / 2), default=0)
                    wrong |= {f"old {it.name}"} if numbers.get(it.name, 0) < due else set()
            rule("complete is true", not wrong & was_wrong, *here, wrong)
            was_wrong = wrong
        elif kind in ("MemberDiffers", "FAIL"):
            rule("false " + kind, False, *here)
    rule("complete in the end", node is not desk.node or status == ["1", "1"], node, moment)


def scene():
    global clock, origin
    lan()
    write_list()
    members.extend(Member(name) for name in "abc"[: RUN["members"]])
    kinds = [("sub", 0, "l"), ("sub", 200, "pl"), ("sub", 0, "fp"), ("sub", 0, "fl"), ("sub", 200, "f")]
    kinds += [("watch", 0, "pl"), ("watch", 0, "f"), ("map", 0, "fpl"), ("map", 0, "")]
    desks = [Desk(*it) for it in kinds]
    time.sleep(1.2)
    origin = now()
    Train("m.main", 999, 10)
    Train("s.main", 999, 10)
    for it in desks + members:
        it.start()
    later(1, dispatch)
    if not CONTROL:
        later(2, disturb_a_member)
        later(2, lambda: disturb_a_desk(desks))
    while agenda and agenda[0][0] < SECONDS:
        clock, _, act = heapq.heappop(agenda)
        time.sleep(max(0, clock - (now() - origin) / SECOND))
        act()
    time.sleep(SECONDS + WINDOW + 2 - (now() - origin) / SECOND)
    for it in desks + members:
        rule("died", it.node.process.poll() is None, it.node, now())
        it.node.kill()
    for words in (words for it in lives for words in it.lines("P")):
        published[int(words[4])].setdefault(int(words[3]), []).append(int(words[0]))
    for desk, node in clients:
        if node.lines():
            own = [it for it in faults if it[0] is desk]
            (judge_subscriber if desk.kind == "sub" else judge_watcher)(desk, node, own)
    with open(work("run.txt"), "w") as file:
        print(origin, json.dumps(tested), *(f"{it.id} {of.max_age} {of.traits}" for of, it in clients), file=file)
        print(*(f"{at(it[3])} {at(it[4])} {it[1]} {it[2]}" for it in faults), sep="\n", file=file)
        print(*(f"{at(it.began)} {at(it.ended)} {it.name} {it.life} {it.last}" for it in trains), sep="\n", file=file)
    print("==", *sys.argv[3:4], *(f"{name}={value}" for name, value in RUN.items()))
    for name, cases in sorted(broken.items()):
        print(f"  {name}: {len(cases)}", *list({it.split(":")[0]: it for it in cases[::-1]}.values())[:3], sep="\n    ")
    return list(broken)


main(scene, SECONDS + 100)
