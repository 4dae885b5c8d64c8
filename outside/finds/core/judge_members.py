#!/usr/bin/env python3
"""Checks the records of one run of fuzz_members.py. `judge_members.py FOLDER` judges a kept run again."""

import json
import sys
from collections import Counter, defaultdict
from functools import cache

sys.dont_write_bytecode = True
from rig import CAUSES, lines

SECOND, MS, NEVER, MASK = 10**6, 1000, 1 << 62, (1 << 64) - 1
FOLDER = sys.argv[1]
with open(f"{FOLDER}/run.json") as file:
    run = json.load(file)
WINDOW = run["window"] * SECOND
tested, broken = Counter(), defaultdict(list)
# For each topic and number, when it was first and last published.
first_at, last_at = defaultdict(dict), defaultdict(dict)


def at(time):
    return f"{(time - run['origin']) / SECOND:.3f}"


def rule(name, holds, desk, time, *details):
    tested[name] += 1
    if not holds:
        broken[name].append(f"{desk['id']} {desk['traits']}: {at(time)} {' '.join(map(str, details))}")


def faults_of(desk):
    return [it for it in run["faults"] if it["who"] in (desk["id"], desk["host"])]


def longest_calm(faults, start, end):
    best = 0
    for it in faults:
        if it["from"] < end and it["to"] > start:
            best, start = max(best, it["from"] - start), it["to"]
    return max(best, end - start)


def is_calm(faults, time):
    return not any(it["from"] - 600 * MS < time < it["to"] + 2500 * MS for it in faults)


@cache
def change(number):
    """As in node.c."""
    x = (number ^ number >> 31) * 0x9E3779B97F4A7C15 & MASK
    x = (x ^ x >> 29) * 0xD6E8FEB86659FD93 & MASK
    x ^= x >> 32
    return f"k{x % 40}", 0 if x // 40 % 6 == 0 else number


def picture(number):
    return {key: value for key, value in dict(map(change, range(1, number + 1))).items() if value}


def judge_subscriber(desk):
    own, subscriptions, front, got, losses = faults_of(desk), {}, {}, defaultdict(dict), defaultdict(list)
    behind, ticks, lost_spares, opened = set(), [], set(), 0
    for words in lines(f"{FOLDER}/{desk['id']}.log"):
        time, kind = int(words[0]), words[1]
        here = (desk, time, *words[1:9])
        if kind == "M":
            topic, number, asked_at = words[5], int(words[6]), time - int(words[11])
            rule("content", words[2] == "feed" and words[7] == words[6] and words[9] == "1", *here)
            rule("order", number > front.get(topic, 0), *here)
            rule("age", int(words[10]) <= last_at[topic][number], *here)
            front[topic], got[topic][number] = number, time
            wanting = [it for it in subscriptions.values() if it["pattern"] in ("m.>", topic)]
            wanting = [it for it in wanting if it["until"] + 20 * MS > first_at[topic][number]]
            rule("asked", any(it["from"] < last_at[topic][number] + 250 * MS for it in wanting), *here)
            age = asked_at - last_at[topic][number]
            if wanting and all(it["max_age"] for it in wanting):
                rule("max_age", age <= max(it["max_age"] for it in wanting), *here)
            if age > 290 * MS and any(it["until"] == NEVER and it["from"] < first_at[topic][number] for it in wanting):
                rule("Behind first", behind & {topic, ">"}, *here)
        elif kind == "Loss" and words[4][0] != "s":
            last = NEVER if words[7] == "-1" else int(words[7])
            losses[words[4]].append((int(words[6]), last, CAUSES[int(words[8])], time))
            if not own and words[8] != "11":
                rule("no loss without a fault", False, *here)
        elif kind == "sub":
            subscriptions[words[2]] = dict(pattern=words[3], max_age=int(words[5]) * MS, until=NEVER)
            subscriptions[words[2]]["from"] = int(words[6])
        elif kind == "unsub":
            subscriptions[words[2]]["until"] = time
        elif kind in ("Behind", "Current"):
            (behind.add if kind == "Behind" else behind.discard)(words[5])
            if kind == "Behind" and not own and time > opened + 3 * SECOND:
                rule("no Behind without a fault", False, *here)
        elif kind in ("SpareLost", "SpareBack"):
            (lost_spares.add if kind == "SpareLost" else lost_spares.discard)(words[2])
        elif kind == "tick":
            ticks.append((time, set(behind)))
        elif kind == "open":
            opened = time
        elif kind in ("Disagreement", "NameConflict", "Retired", "FAIL") or words[1:3] == ["Closed", "feed"]:
            rule("false " + kind, False, *here)
    is_last = desk["id"] in run["last"]
    for topic in (it for it in first_at if it[0] == "m"):
        wanting = [it for it in subscriptions.values() if it["pattern"] in ("m.>", topic)]
        for number, published in sorted(first_at[topic].items()):
            owed = [it for it in wanting if it["from"] < published < it["until"] - 300 * MS]
            notices = [it for it in losses[topic] if it[0] <= number <= it[1]]
            exact = [it for it in notices if it[1] < NEVER]
            here = (desk, published, topic, number, *((*it[:3], at(it[3])) for it in notices[:2]))
            rule("told once", len(exact) + (number in got[topic]) <= 1, *here)
            if not owed or not (is_last or number < front.get(topic, 0)):
                continue
            is_followed = number not in got[topic] and any(
                it > number and first_at[topic][it] < max(it["until"] for it in owed) for it in got[topic]
            )
            naming = exact or ([] if is_followed else notices + losses[">"])
            told = got[topic].get(number) or (naming[0][3] if naming else None)
            rule("silent gap", told, *here)
            if not told:
                continue
            if any(not it["max_age"] for it in owed):
                rule("TooOld though patient", not exact or exact[0][2] != "TooOld", *here)
                if longest_calm(own, published, published + WINDOW) > 2 * SECOND:
                    died = [it for it in run["faults"] if it["kind"] == "kill" and it["who"][0] == "p"]
                    excused = any(published < it["from"] < told for it in died) and not is_calm(own, published)
                    rule("repairable" + " after a kill" * excused, number in got[topic], *here)
            if is_calm(own, published) and published > opened + 2 * SECOND:
                rule("prompt", told - published < 500 * MS, *here, "told", at(told))
            late_ticks = (
                [it for it in ticks if published + 400 * MS < it[0] < told] if told > published + 400 * MS else []
            )
            for time, standing in late_ticks:
                if any(it["kind"] in ("pause", "hang") and it["from"] < time < it["to"] + 100 * MS for it in own):
                    continue
                if any(time < it["until"] for it in owed) and not any(it[3] < time for it in notices + losses[">"]):
                    rule("late is Behind", standing & {topic, ">"}, *here, "at", at(time), "told", at(told))
        if is_last and any(it["until"] == NEVER for it in wanting):
            rule("Current in the end", not all(it[1] & {topic, ">"} for it in ticks[-20:]), desk, ticks[-1][0], topic)
            rule("SpareBack in the end", not lost_spares, desk, ticks[-1][0], lost_spares)


def judge_watcher(desk):
    own, keys, numbers, stale, highest = faults_of(desk), defaultdict(dict), {}, set(), Counter()
    refusals = [it for it in run["faults"] if it["kind"].startswith("refuse") and "l" in desk["traits"]]
    good_at = opened = time = 0
    for words in lines(f"{FOLDER}/{desk['id']}.log"):
        time, kind = int(words[0]), words[1]
        here = (desk, time, *words[1:9])
        if kind in ("Put", "Delete", "InStep"):
            topic, key, number = words[4], words[5], int(words[6])
            keys[topic].pop(key, None)
            if kind == "Put":
                keys[topic][key] = int(words[7])
                rule("value", words[9] == "1", *here)
            if kind == "InStep":
                rule("picture", keys[topic] == picture(number), *here)
                rule("never back", number >= highest[topic] or any(it["from"] < time for it in refusals), *here)
                numbers[topic] = highest[topic] = number
            elif number and desk["kind"] == "watch":
                rule("change in order", numbers.get(topic) == number - 1, *here, "after", numbers.get(topic))
                numbers[topic] = highest[topic] = number
        elif kind in ("OutOfDate", "Removed"):
            numbers.pop(words[4], None)
            rule("no Removed without a fault", kind != "Removed" or not is_calm(own, time), *here)
        elif kind in ("Stale", "Fresh"):
            (stale.add if kind == "Stale" else stale.discard)(words[4])
        elif kind == "tick" and desk["kind"] == "watch":
            for topic in numbers.keys() - stale:
                since = first_at[topic].get(numbers[topic] + 1, NEVER)
                rule("fresh", time - since < 360 * MS, desk, time, topic, numbers[topic], "old since", at(since))
        elif kind == "get" and words[4] == "1":
            following = next(it for it in range(int(words[5]) + 1, NEVER) if change(it)[0] == words[3])
            rule("live value", time - first_at[words[2]].get(following, NEVER) < 360 * MS, *here)
        elif kind == "status":
            if words[3:5] == ["1", "1"] and time > run["origin"] and desk["kind"] == "watch":
                rule("complete has all", len(numbers) == 2, *here)
            if words[3:5] == ["1", "1"] or not is_calm(own, time) or time < opened + 3 * SECOND:
                good_at = time
            rule("complete and fresh", time - good_at < 500 * MS, *here)
        elif kind == "open":
            opened = time
        elif kind in ("MemberDiffers", "FAIL"):
            rule("false " + kind, False, *here)
    for topic in ("s.a", "s.b") if desk["id"] in run["last"] else ():
        rule("last picture", keys[topic] == picture(max(first_at[topic])), desk, time, topic)


def read_member(life):
    for words in lines(f"{FOLDER}/{life['id']}.log"):
        if words[1] == "P":
            topic, number = words[2], int(words[3])
            first_at[topic][number] = min(int(words[0]), first_at[topic].get(number, NEVER))
        if words[1] in ("P", "p"):
            last_at[topic][number] = max(int(words[0]), last_at[topic].get(number, 0))


for entry in run["lives"]:
    read_member(entry)
for entry in run["desks"]:
    (judge_subscriber if entry["kind"] == "sub" else judge_watcher)(entry)
rule("died", not run["died"], entry, run["origin"], run["died"])
with open(f"{FOLDER}/verdict.json", "w") as file:
    json.dump({"tested": tested, "broken": {k: len(v) for k, v in broken.items()}, "faults": len(run["faults"])}, file)
for name, cases in sorted(broken.items()):
    print(f"  {name}: {len(cases)}")
    for case in list({it.split(":")[0]: it for it in reversed(cases)}.values())[:3]:
        print("     ", case[:200])
