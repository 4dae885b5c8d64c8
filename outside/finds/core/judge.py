#!/usr/bin/env python3
"""Checks the records of one run of fuzz.py against the promises. `judge.py FOLDER` judges a kept run again.

It prints each rule that was broken, and counts the checks of every rule in verdict.json.
"""

import glob
import json
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from functools import cache

sys.dont_write_bytecode = True
import itertools

from rig import CAUSES, lines

MASK = (1 << 64) - 1


def matches(pattern, topic):
    p, t = pattern.split("."), topic.split(".")
    return (len(t) >= len(p) if p[-1] == ">" else len(t) == len(p)) and all(a in ("*", ">", b) for a, b in zip(p, t))


@cache
def change(n):
    x = (n ^ n >> 31) * 0x9E3779B97F4A7C15 & MASK
    x = (x ^ x >> 29) * 0xD6E8FEB86659FD93 & MASK
    x ^= x >> 32
    return f"k{x % 40}", 0 if x // 40 % 6 == 0 else n


def touched(faults, a, b, kinds=""):
    return any(f <= b and a <= t and kind.startswith(kinds) for f, t, kind in faults)


def longest_calm(faults, a, b):
    best = 0
    for f, t, _ in sorted(faults):
        if f < b and t > a:
            best, a = max(best, f - a), t
    return max(best, b - a)


class Spells:
    """When a notice stood."""

    def __init__(self):
        self.edges = []

    def set(self, t, stands):
        if len(self.edges) % 2 != stands:
            self.edges.append(t)

    def during(self, a, b=None):
        i = bisect_right(self.edges, a)
        return i % 2 == 1 or bisect_right(self.edges, b or a) > i


S, MS, NEVER = 10**6, 1000, 1 << 62
D = sys.argv[1]
run = json.load(open(D + "/run.json"))
W = run["w"] * S
tested, broken = Counter(), defaultdict(list)
at = lambda t: f"{(t - run['began']) / S:.3f}" if t < NEVER else "never"


def rule(n, ok, say=lambda: ""):
    tested[n] += 1
    if not ok:
        broken[n].append(f"{who}: {say()}")


fo = lambda it: [
    (f["from"], f["to"], f["kind"])
    for f in run["faults"]
    if f["who"] in (it["id"], it["host"]) and f["kind"] not in ("kill", "close", "twin")
]


class M:
    __slots__ = "t0 t1 seq topic n gen inc i".split()


class Life:
    def __init__(s, e):
        global who
        s.__dict__ = dict(killed=NEVER, closed=NEVER, complete=NEVER, opened=NEVER, epoch=None) | e
        s.faults = fo(e)
        who = s.id
        s.msg = {}
        s.stream = {}
        s.streams = defaultdict(list)
        s.incs = defaultdict(list)
        for w in lines(f"{D}/{s.id}.log"):
            t, k = int(w[0]), w[1]
            if k == "P":
                m = M()
                m.t0, m.t1, m.seq, m.topic, m.n = t, NEVER, None, w[2], int(w[3])
                L = s.streams[s.stream[w[2]]]
                m.i = len(L)
                m.gen = L[-1].gen if L else 0
                L.append(m)
                s.msg[m.topic, m.n] = m
                m.inc = s.incs[m.topic][-1]
                m.inc["m"].append(m)
            elif k == "p":
                m.t1, m.seq = t, int(w[3])
                rule("publish ok", w[2] == "0", lambda: w)
                if m.i and L[-2].seq >= m.seq:
                    m.gen += 1
            elif k == "open":
                s.opened, s.epoch = t, w[2]
            elif k in ("declare", "state"):
                s.stream[w[2]] = w[-1]
                s.incs[w[2]].append(dict(a=t, b=NEVER, m=[]))
            elif k == "retire":
                s.incs[w[2]][-1]["b"] = t
            elif k == "close":
                s.closed = t
            elif k == "complete":
                s.complete = min(t, s.complete)
            elif k == "closed":
                rule("close ok", w[2] == "0", lambda: w)
            elif k == "FAIL":
                rule("FAIL", 0, lambda: w)
        s.ended = min(s.killed, s.closed)
        s.gone = min(s.killed, s.closed + W - S)


def barred(desk, topic, a, b):
    L = run["lists"] + [[NEVER, []]]
    return "publishers_file" in desk["x"] and any(
        x[0] < b
        and a < y[0] + 1300 * MS + (3 * W if touched(fo(desk), y[0], y[0] + 1300 * MS, "pause") else 0)
        and any(matches(p, topic) for p in x[1])
        for x, y in itertools.pairwise(L)
    )


def sub(desk):
    own = fo(desk)
    last = desk["id"] in run["last"]
    subs = {}
    got = {}
    front = {}
    losses = defaultdict(list)
    ann = {}
    newest = {}
    conflict = set()
    ret = defaultdict(list)
    ticks = []
    black = []
    closed = {}
    behind = defaultdict(Spells)
    deaf = Spells()
    probes = []
    opened = 0
    for pos, w in enumerate(lines(f"{D}/{desk['id']}.log")):
        t, k = int(w[0]), w[1]
        here = lambda: f"{at(t)} {' '.join(w[1:9])} {epochs[w[3]].id if w[3] in epochs else ''}"
        if k == "M":
            _, _, name, ep, stream, topic, seq, n, lf, whole, stamp, took = w
            L = epochs[ep]
            m = L.msg.get((topic, int(n)))
            rule(
                "whole",
                m and whole == "1" and int(lf) == L.life and m.seq in (None, int(seq)) and stream == L.stream[topic],
                here,
            )
            if not m:
                continue
            rule("order", m.i > front.get((ep, stream), -1), here)
            front[ep, stream] = m.i
            got[m] = (t, pos)
            rule("epoch", ep in ann and (newest[name] == ep or ep in conflict) and ep not in closed, here)
            ws = [s for s in subs.values() if matches(s[0], topic)]
            cov = [s for s in ws if s[1] - s[3] - 100 * MS <= m.t1 and m.t0 <= s[6] + 3 * MS]
            rule("asked", cov, lambda: f"{here()} pub {at(m.t0)} {[(at(s[1] - s[3]), at(s[6])) for s in ws]}")
            done = min(t, m.t1)
            age = t - int(took) - done
            rule("age", int(stamp) <= done, here)
            rule("after Retired", len(ret[ep, topic]) <= L.incs[topic].index(m.inc), here)
            nowsub = [s for s in ws if s[5] > t]
            if cov and all(s[4] for s in cov + nowsub):
                rule(
                    "max_age" + ("" if nowsub else " dropped") + " list" * barred(desk, topic, 0, t),
                    age <= max(s[4] for s in cov + nowsub),
                    lambda: f"{here()} {age}",
                )
            if age > 290 * MS and any(s[2] < m.t0 for s in nowsub):
                rule("Behind first", behind[topic].during(t) or behind[">"].during(t), lambda: f"{here()} {age}")
            if "publishers_file" in desk["x"] and not touched(own, m.t0 - 2 * S, t, "pause"):
                ls = run["lists"]
                rel = [x for x, y in zip(ls, ls[1:] + [[NEVER]]) if y[0] > m.t0 - 1300 * MS and x[0] < t]
                rule("refused", not all(any(matches(p, topic) for p in x[1]) for x in rel), here)
        elif k == "tick":
            ticks.append(t)
        elif k == "open":
            opened = t
        elif k == "fresh":
            probes.append((t, w[2], int(w[3]), int(w[4])))
        elif k == "sub":
            subs[w[2]] = [w[3], t, int(w[6]), min(int(w[4]) * MS, W + 400 * MS), int(w[5]) * MS, NEVER, NEVER]
        elif k == "unsub":
            subs[w[2]][5:] = t, int(w[3])
        elif k == "FAIL":
            rule("FAIL", 0, lambda: w)
        elif k[0].isupper():
            name, ep, stream, topic = w[2:6]
            if name[0] == "i":
                continue
            if k == "Loss":
                losses[ep, stream].append(
                    (int(w[6]), NEVER if w[7] == "-1" else int(w[7]), t, CAUSES[int(w[8])], topic, pos)
                )
            elif k == "NewEpoch":
                rule("NewEpoch once", ep not in ann, here)
                ann[ep] = t
                newest[name] = ep
            elif k == "NameConflict":
                conflict.add(ep)
                L = epochs[ep]
                rule(
                    "conflict true",
                    any(
                        o is not L and o.name == name and o.opened < L.ended + 5 * MS and L.opened < o.ended + 5 * MS
                        for o in lives
                    ),
                    here,
                )
            elif k == "Closed":
                closed[ep] = t
                rule("Closed true", epochs[ep].closed < t, here)
            elif k in ("Behind", "Current"):
                behind[topic].set(t, k == "Behind")
            elif k in ("Deaf", "Hearing"):
                deaf.set(t, k == "Deaf")
            elif k == "Blackout":
                black.append(t)
            elif k == "Retired":
                ret[ep, topic].append((t, pos))
                rule("Retired true", len(ret[ep, topic]) <= sum(i["b"] < t for i in epochs[ep].incs[topic]), here)
    if not ticks:
        return
    end = ticks[-1]
    steady = [b for a, b in itertools.pairwise(ticks) if b - a < 70 * MS]
    for L in lives:
        vague = losses[L.epoch, ">"]
        for stream, ms in L.streams.items():
            if stream[0] == "s":
                continue
            N = losses[L.epoch, stream]
            nxt = {}
            seen = set()
            gstart = {}
            for m in ms:
                gstart.setdefault(m.gen, m.t0)
            for m in reversed(ms):
                if m.seq is None:
                    continue
                ws = [s for s in subs.values() if matches(s[0], m.topic)]
                here = lambda: f"{L.id} {L.epoch} {m.topic} seq {m.seq} g{m.gen} pub {at(m.t0)}"
                ex = next(
                    (x for x in N if x[0] <= m.seq <= x[1] < NEVER and x[4] in ("-", m.topic) and x[2] > m.t0), None
                )
                live = [s for s in ws if s[2] < m.t0 and m.t1 < s[5] - 250 * MS]
                rew = [
                    s
                    for s in ws
                    if s[2] - min(s[3], W - 300 * MS) < m.t0 <= s[2]
                    and m.t1 < s[5] - 250 * MS
                    and L.gone > s[2] + S
                    and not touched(L.faults + own, s[1] - S, s[2] + S)
                ]
                told = NEVER
                if m in got:
                    told = got[m][0]
                    nxt[m.topic] = m
                    if ex and ex[2] < gstart.get(m.gen + 1, NEVER) and (m.gen == 0 or ex[5] > got[m][1]):
                        rule("names delivered " + ex[3], 0, lambda: f"{here()} {ex[:2]} {at(ex[2])} got {at(told)}")
                    else:
                        rule("names delivered", 1)
                elif live or rew:
                    later = nxt.get(m.topic)
                    follows = (
                        later and later.gen == m.gen and later.inc is m.inc and any(later.t0 < s[5] for s in live + rew)
                    )
                    op = [
                        x
                        for x in N
                        if x[1] == NEVER
                        and x[0] <= m.seq
                        and x[4] in ("-", m.topic)
                        and (not follows or x[3] == "Refused")
                    ] + [x for x in vague if not follows]
                    x = ex or min(op, key=lambda x: x[2], default=None)
                    told = x[2] if x else NEVER
                    if (
                        L.epoch in ann or longest_calm(L.faults + own, max(m.t1, opened), min(L.gone, m.t1 + W)) > S
                    ) and (last or follows and live):
                        rule(
                            "SILENT gap"
                            + " rewind" * (not live)
                            + " list" * barred(desk, m.topic, m.t0 - W, m.t0 + 3 * W)
                            + " follows" * bool(follows),
                            x,
                            lambda: (
                                f"{here()} subs {[(s[0], at(s[1]), s[3] // MS, s[4] // MS, at(s[5])) for s in live + rew]}"
                            ),
                        )
                    pat = [s for s in live if not s[4]]
                    if ex and ex[3] == "TooOld":
                        rule("TooOld patient", not any(s[5] > told for s in pat), lambda: f"{here()} at {at(told)}")
                    elif ex and ex[3] == "Refused":
                        rule("Refused true", barred(desk, m.topic, m.t0 - S, told), lambda: f"{here()} at {at(told)}")
                    elif ex and ex[3] == "Overtaken":
                        rule("Overtaken live", not live, lambda: f"{here()} at {at(told)}")
                    elif (
                        pat
                        and x
                        and last
                        and not barred(desk, m.topic, m.t0 - S, m.t0 + 3 * W)
                        and not any(s[4] for s in ws)
                        and "held_bytes" not in desk["x"]
                    ):
                        rule(
                            "saveable",
                            longest_calm(L.faults + own, m.t1, min(m.t1 + W, L.killed, end)) < 1.7 * S,
                            lambda: f"{here()} {x[3]} {x[:2]} at {at(told)}",
                        )
                if (
                    live
                    and told < NEVER
                    and not barred(desk, m.topic, m.t0 - W, told)
                    and ann.get(L.epoch, NEVER) < m.t0
                ):
                    until = min(told, max(s[5] for s in live), *[x[2] for x in N + vague if x[1] == NEVER])
                    for t in steady[bisect_left(steady, m.t1 + 350 * MS) : bisect_left(steady, until)]:
                        if (t, m.topic) not in seen:
                            seen.add((t, m.topic))
                            rule(
                                "lags is Behind",
                                behind[m.topic].during(t, t + 60 * MS)
                                or behind[">"].during(t, t + 60 * MS)
                                or deaf.during(t)
                                or touched(own, t - 100 * MS, t, ("slow", "hang", "pause")),
                                lambda: f"{here()} at {at(t)} told {at(told)}",
                            )
                    for t, tp, v, lag in probes[bisect_left(probes, (m.t1,)) : bisect_left(probes, (until,))]:
                        if tp == m.topic and v:
                            rule(
                                "freshness",
                                t - lag - 2 * MS <= m.t1 or t - m.t1 < 250 * MS or v != 1,
                                lambda: f"{here()} at {at(t)} lag {lag}",
                            )
        for topic, incs in L.incs.items() if last else []:
            for j, i in enumerate(incs):
                if (
                    topic[0] == "m"
                    and i["b"] < NEVER
                    and any(matches(s[0], topic) and s[2] < i["b"] and s[5] > i["b"] + 3 * W for s in subs.values())
                    and longest_calm(L.faults + own, i["b"], min(L.killed, L.closed + 400 * MS, i["b"] + W)) > S
                    and not barred(desk, topic, i["b"] - S, i["b"] + W)
                ):
                    lo = max([got[m][1] for m in i["m"] if m in got], default=0)
                    hi = min([got[m][1] for k in incs[j + 1 :] for m in k["m"] if m in got], default=NEVER)
                    rule(
                        "Retired comes",
                        any(t > i["b"] and lo < p < hi for t, p in ret[L.epoch, topic]),
                        lambda: f"{L.id} {L.epoch} {topic} {at(i['b'])}",
                    )
    for topic, sp in behind.items() if last else []:
        if topic == ">" or any(matches(s[0], topic) and s[5] == NEVER for s in subs.values()):
            rule(
                "Current in the end" + " list" * barred(desk, topic, 0, end),
                not all(sp.during(end - i * 300 * MS) for i in range(4)),
                lambda: f"{topic} since {at(sp.edges[-1])}",
            )


def picture(inc, seq):
    k = {}
    for m in inc["m"]:
        if m.seq and m.seq <= seq:
            a, b = change(m.n)
            k[a] = b
    return {a: b for a, b in k.items() if b}


def watch(desk):
    ws = {}
    ismap = desk["kind"] == "map"
    for w in lines(f"{D}/{desk['id']}.log"):
        t, k = int(w[0]), w[1]
        here = lambda: f"{at(t)} {' '.join(w[1:])}"
        if k == "watch":
            ws[w[3]] = dict(p=w[2], only=w[4], s={}, t=t, synced=False, status=None)
        elif k == "unwatch":
            del ws[w[2]]
        elif k == "FAIL":
            rule("FAIL", 0, here)
        elif k in ("Put", "Delete", "InStep", "OutOfDate", "Removed", "Stale", "Fresh"):
            rule("w open", w[11] in ws, here)
            X = ws.get(w[11])
            if not X:
                continue
            name, ep, topic, key, seq, val = *w[2:6], int(w[6]), int(w[7])
            L = epochs[ep]
            rule("w asked", matches(X["p"], topic) and X["only"] in ("-", name), here)
            it = X["s"].setdefault((name, topic), dict(keys={}, n=None, stale=False, L=None, hi=0))
            if k in ("Put", "Delete"):
                it["keys"].pop(key, None)
                if k == "Put":
                    it["keys"][key] = val
                    rule("w whole", w[9] == "1" and L.complete < t, here)
                if seq and not ismap:
                    ok = (
                        it["n"] == seq - 1
                        and it["L"] is L
                        and [
                            i
                            for i in it["incs"]
                            if any(m.seq in (seq, None) and change(m.n) == (key, val) for m in i["m"])
                        ]
                    )
                    rule("w order", ok, lambda: f"{here()} after {it['n']}")
                    it["n"] = seq
                    if ok:
                        it["incs"] = ok
            elif k == "InStep":
                c = [i for i in L.incs[topic] if i["a"] < t and picture(i, seq) == it["keys"]]
                rule("w exact", c, here)
                if c and it["L"] is L:
                    rule("w back", c[-1]["a"] > it["incs"][0]["a"] or c[-1] is it["incs"][0] and seq >= it["hi"], here)
                it.update(n=seq, L=L, hi=seq, incs=c or L.incs[topic])
            elif k == "OutOfDate":
                it["n"] = None
                it["ret"] = w[10] == "12"
            elif k == "Removed":
                rule("w Removed empty", not X["s"].pop((name, topic))["keys"], here)
            else:
                it["stale"] = k == "Stale"
        elif k in ("Synced", "Unsynced") and w[11] in ws:
            X = ws[w[11]]
            X["synced"] = k == "Synced"
            if k == "Synced":
                rule("w Synced", all(i["n"] is not None or i.get("ret") for i in X["s"].values()), here)
        elif k == "tick":
            tick = t
            for id, X in ws.items():
                for (name, topic), it in X["s"].items():
                    if it["n"] is not None and not it["stale"] and it["L"]:
                        i = it["incs"][-1]
                        since = max(
                            X["t"],
                            min(
                                next((m.t1 for m in i["m"] if m.seq and m.seq > it["n"]), NEVER), i["b"], it["L"].ended
                            ),
                        )
                        rule(
                            "w FRESH",
                            t - since < 320 * MS,
                            lambda: f"{at(t)} w{id} {topic} {it['L'].id} at {it['n']} old since {at(since)}",
                        )
        elif k == "status":
            X = ws[w[2]]
            X["status"] = w
            if w[3:5] == ["1", "1"]:
                for L in lives:
                    if (
                        L.complete < tick - 350 * MS
                        and L.ended > t
                        and (X["only"] == L.name or X["only"] == "-" and any(i["L"] is L for i in X["s"].values()))
                    ):
                        for topic, incs in L.incs.items():
                            if (
                                matches(X["p"], topic)
                                and any(i["a"] < tick - 350 * MS and i["b"] > t for i in incs)
                                and not barred(desk, topic, t - S, t)
                            ):
                                rule(
                                    "w complete LACKS",
                                    X["s"].get((L.name, topic), {}).get("L") is L or ismap,
                                    lambda: f"{here()} {topic} {L.id}",
                                )
        elif k == "get" and w[4] == "1":
            L = next(i for i in lives if i.life == int(w[6]))
            m = L.msg[w[2], int(w[5])]
            since = min(
                next((x.t1 for x in m.inc["m"] if x.n > m.n and change(x.n)[0] == w[3]), NEVER), m.inc["b"], L.ended
            )
            rule("w LIVE get", t - since < 320 * MS, lambda: f"{here()} old since {at(since)}")
    for id, X in ws.items() if desk["id"] in run["last"] else []:
        rule(
            "w complete in the end",
            X["synced"] and X["status"][3:5] == ["1", "1"],
            lambda: f"{X['p']} {X['synced']} {X['status']}",
        )
        fin = {
            (L.name, tp): picture(i[-1], NEVER)
            for L in lives
            if L.ended == NEVER and X["only"] in ("-", L.name)
            for tp, i in L.incs.items()
            if matches(X["p"], tp) and i and i[-1]["b"] == NEVER
        }
        for key in fin.keys() | X["s"].keys():
            rule(
                "w last picture",
                key in fin and key in X["s"] and X["s"][key]["keys"] == fin[key] and not X["s"][key]["stale"],
                lambda: f"w{id} {key} exists {key in fin} shown {key in X['s']} {X['status']}",
            )


lives = [l for e in run["lives"] if (l := Life(e)).epoch]
epochs = {l.epoch: l for l in lives}
rule("died", not run["died"], lambda: run["died"])
for f in glob.glob(D + "/*.err"):
    x = open(f).read()
    rule("PANIC", "panicked" not in x, lambda: f + x[x.find("panicked") :][:200])
for k in run["desks"]:
    who = k["id"]
    (sub if k["kind"] == "sub" else watch)(k)
with open(D + "/verdict.json", "w") as file:
    json.dump(dict(tested=tested, broken={k: len(v) for k, v in broken.items()}, faults=len(run["faults"])), file)
o = [
    f"== {D} w={run['w']} {[k for k, v in run['opts'].items() if v > (k == 'lans')]} faults {len(run['faults'])} msgs {tested['whole']}"
]
for k, v in sorted(broken.items()):
    o.append(f"  {k}: {len(v)}")
    o += ["      " + x[:230] for x in list({x.split(":")[0]: x for x in v}.values())[:2]]
print("\n".join(o))
