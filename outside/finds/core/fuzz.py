#!/usr/bin/env python3
"""Runs two publishers and eight desks through seeded calls and faults, and has judge.py check their records.

    fuzz.py BIN_DIR INCLUDE_DIR [SEED [NAME=VALUE...]]

Topics are declared, retired and used again, while desks subscribe, rewind, watch and let go.
The seed draws `lans`, `key`, `list`, `twins`, `age`, `peers` and `hold` (each 0 or 1), the window `w` in seconds, the
`loss` per thousand and the `faults`, unless they are given. It does not fix the timing, or which packets are lost.
A fault is p (publisher) or d (desk), and then k (kill), c (close), p (pause), x (cut), h (hang), s (slow) or t (twin).
`seconds`, `ops`, `pace`, `scale` and `x` set the length, calls and faults a second, and factors for faults and load.
`pad` adds so many topics and `crowd` idle publishers. `odd`, `wild`, `long`, `same`, `forget` and `pledge` add rarer cases.
`jitter` puts the desks behind lines that reorder by so many milliseconds. `lag` delays the second LAN at half of the hosts.
CONTROL=1: no faults and no loss.
"""

import heapq
import itertools
import json
import os
import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, HERE, Host, Node, lan, main, now, work
from wan import Line

SEED = int(sys.argv[3]) if sys.argv[3:] else 1
O = dict(it.split("=") for it in sys.argv[4:]) | ({"loss": "0"} if CONTROL else {})
d = random.Random(SEED)
agenda = []
order = itertools.count()
clock = 0
SEC = float(O.get("seconds", 28))
W = float(O.get("w", d.choice([2, 3, 3, 5])))
opt = lambda k, p: int(O.get(k, d.random() < p))
LANS, KEY, LIST, TWINS, AGE, PEERS, HOLD = (
    1 + opt("lans", 0.3),
    opt("key", 0.3),
    opt("list", 0.4),
    opt("twins", 0.25),
    opt("age", 0.5),
    opt("peers", 0.3),
    opt("hold", 0.2),
)
PAD, CROWD, ODD, PLEDGE = [int(O.get(k, 0)) for k in ("pad", "crowd", "odd", "pledge")]
X = float(O.get("x", 1))
rec = dict(
    seed=SEED,
    w=W,
    opts=dict(
        pad=PAD, crowd=CROWD, odd=ODD, lans=LANS, key=KEY, list=LIST, twins=TWINS, age=AGE, peers=PEERS, hold=HOLD
    ),
    lives=[],
    desks=[],
    faults=[],
    lists=[],
)


def later(t, a):
    heapq.heappush(agenda, (clock + t, next(order), a))


def fault(kind, who, s, b, e):
    x = {"kind": kind, "who": who, "from": now(), "to": 1 << 62}
    rec["faults"].append(x)
    b()
    later(s, lambda: (e(), x.update(to=now())))


class Pub:
    busy = 0

    def __init__(s, name, hosts):
        s.name, s.hosts = name, hosts

    def start(s):
        s.host = d.choice(s.hosts)
        life = len(rec["lives"]) + 1
        s.node = n = Node(
            s.host,
            "pub",
            s.name,
            "-",
            500 * PLEDGE,
            life,
            wait=False,
            **S,
            **(
                {
                    "max_datagram": d.choice([600, 1252, 1472, 1000]),
                    **d.choice([{}, {"close_linger": d.choice(["0ms", "300ms"])}]),
                    **d.choice([{}, {"max_rate": 600000}]),
                }
                if ODD
                else {}
            ),
        )
        s.entry = dict(id=n.id, name=s.name, member="-", life=life, host=s.host.name)
        rec["lives"].append(s.entry)
        s.open = set()
        s.pad = 0
        s.pads = []
        for t in SHORT:
            s.more(PAD // 14)
            if d.random() < 0.6:
                s.toggle(t)
        later(d.choice([0, 0, 0.7]), lambda: s.node is n and n("complete"))

    def more(s, k):
        new = [f"m.{s.name}.x{s.pad + i}" for i in range(k)]
        s.pad += k
        s.pads += new
        if new:
            s.node(*["declare " + x for x in new])

    def toggle(s, t):
        name = f"{'s' if t[0] == 's' else 'm'}.{'p0' if 'same' in O else s.name}.{t}"
        if t in s.open:
            s.open.remove(t)
            s.node(*[f"burst {name} {d.choice([1, 3 if 'big' in t else 100])}"] * d.randrange(2), f"retire {name}")
            return
        s.open.add(t)
        s.node(
            f"state {name}"
            if t[0] == "s"
            else f"stream m.{s.name}.{t[0]} {name}"
            if t[0] in "gh"
            else f"declare {name}"
        )
        if d.random() < 0.5:
            s.node(f"burst {name} {d.choice([1, 2 if 'big' in t else 50])}")
        if d.random() < 0.8:
            s.node(f"run {name} {1.5 if 'big' in t else d.choice([0.7, 5, 40, 150 * X])}")


SHORT = "a b c big g0 g1 g2 gbig h0 h1 s0 s1 s2 s3".split()
PATS = ["m.>", "m.p0.>", "m.p1.>"] + [f"m.{p}.{t}" for p in ("*", "p0", "p1") for t in SHORT[:10]]
WP = ["s.>", "s.>", "s.> p0", "s.p1.> p1", "s.*.s0", "s.p0.s1", "s.p1.s2 p1"]


class Desk:
    busy = 0

    def __init__(s, kind, host):
        s.kind, s.host = kind, host

    def start(s):
        x = dict(getattr(s.host, "settings", {}))
        if LIST and d.random() < 0.7:
            x["publishers_file"] = work("list")
        if HOLD and d.random() < 0.5:
            x["held_bytes"] = d.choice([65536, 1 << 20])
        s.age = AGE and d.random() < 0.6
        s.node = Node(s.host, s.kind, wait=False, **(S | x | ({"window": O["dw"]} if "dw" in O else {})))
        s.held = {}
        s.ids = itertools.count(1)
        rec["desks"].append(dict(id=s.node.id, kind=s.kind, host=s.host.name, x=list(x)))
        s.add()
        s.add()
        s.node(
            *(
                ["probe m.p0.a", "probe m.p0.g0", "probe m.p1.h1"]
                if s.kind == "sub"
                else ["probe s.p0.s0 k3", "probe s.p1.s1 k4"]
            )
        )

    def add(s):
        i = next(s.ids)
        s.held[i] = 1
        if s.kind != "sub":
            return s.node(f"watch {i} {d.choice(WP)}")
        a = d.choice([0, 100, 600]) if s.age else 0
        s.node(
            f"sub {i} {d.choice(PATS[:3] if d.random() < 0.2 else PATS)} {0 if a else d.choice([0, 0, 300, 1500, 20000])} {a}"
        )

    def drop(s):
        i = d.choice(sorted(s.held))
        del s.held[i]
        s.node(f"{'unsub' if s.kind == 'sub' else 'unwatch'} {i}")


def setlist(bar):
    open(work("l"), "w").write("rules = [" + ",".join(f'{{pattern="{b}",names=[]}}' for b in bar) + "]\n")
    os.rename(work("l"), work("list"))
    rec["lists"].append((now(), bar))


def calls():
    if clock > SEC:
        return
    later(d.expovariate(float(O.get("ops", 14))), calls)
    r = d.random()
    if r < 0.4:
        p = d.choice(pubs)
        if p.node:
            t = d.choice(SHORT)
            if PAD:
                p.more(8)
                p.node(
                    *[f"burst {x} 1" for x in d.sample(p.pads, 12) + p.pads[-3:]],
                    *["retire " + p.pads.pop(d.randrange(len(p.pads))) for _ in range(8)],
                )
            for _ in range(d.choice([1, 1, 1, 2, 3])):
                p.toggle(t)
    elif r < 0.44 and LIST:
        setlist(d.sample(["*.p0.>", "*.p1.>", "m.p0.g0", "m.*.h1", "s.*.s0", "m.p1.a"], d.choice([0, 1, 2])))
    else:
        k = d.choice(desks)
        if "forget" in O and k.kind != "sub" and d.random() < 0.15:
            k.node("forget p" + d.choice("01"))
        if k.node.process.poll() is None and (k.kind == "sub" or d.random() < 0.4):
            k.drop() if len(k.held) > d.randrange(7 if k.kind == "sub" else 3) else k.add()


F = (
    O.get(
        "faults",
        d.choice(["pk,pc,pp,px,dp,dx,dx,dh,ds,dk", "pp,px,dp,dx,dx,dh,ds", "pc,pc,dx,dp,dh", "pk,pc,dx,dh,px"]),
    ).split(",")
    + ["pt"] * TWINS
)


def act():
    later(d.expovariate(float(O.get("pace", 1.5))), act)
    f = d.choice(F)
    s = d.choice([0.02, 0.2, 0.6, 1, W * 0.6, W * 1.2, W * 2.4] + [35, 65] * int(O.get("long", 0))) * float(
        O.get("scale", 1)
    )
    it = d.choice(pubs if f[0] == "p" else desks)
    if clock + s > SEC or it.busy > clock:
        return
    if f in ("pk", "pc"):
        s = min(s, 1)
    it.busy = clock + s + 0.05
    n = it.node
    if f == "pk":
        it.entry["killed"] = now()
        it.node = None
        fault("kill", n.id, s, n.kill, it.start)
    elif f == "pc":
        it.node = None
        fault("close", n.id, s, lambda: n("close"), it.start)
    elif f == "pt":
        old = dict(it.__dict__)
        if "wild" in O:
            h = it.host
            u = s * d.choice([0.3, 0.9, 1.3])
            r = d.random()
            if clock + u < SEC and r < 0.4:
                fault("pause", n.id, u, n.pause, n.resume)
            elif clock + u < SEC and r < 0.8 and s > u:
                fault("cut-both", h.name, u, h.cut, h.mend)
        it.start()

        def end():
            v = old
            if d.random() < 0.5:
                v = dict(it.__dict__)
                it.__dict__.update(old)
                it.node("complete")
            if d.random() < 0.5:
                v["entry"]["killed"] = now()
                v["node"].kill()
            else:
                v["node"]("close")

        fault("twin", n.id, s, lambda: 0, end)
    elif f == "dk":
        fault("kill", n.id, s, n.kill, it.start)
    elif f[1] == "p":
        fault("pause", n.id, s, n.pause, n.resume)
    elif f[1] == "x":
        w = d.choice(
            ["both", "both", "in", "out"]
            + ["multicast"] * 4 * ("wild" in O and f[0] == "d")
            + ["lan0", "lan1"] * (LANS > 1 and "wild" in O)
        )
        h = it.host
        fault("cut-" + w, h.name, s, lambda: h.cut(w), h.mend)
    elif f == "dh":
        fault("hang", n.id, s, lambda: n(f"hang {int(s * 1000)}"), lambda: 0)
    elif f == "ds":
        fault("slow", n.id, s, lambda: n(f"slow {10000 if it.kind == 'sub' else 200000}"), lambda: n("slow 0"))


def scene():
    global S, pubs, desks, clock
    for i in range(LANS):
        lan(i)
    H = [Host(LANS) for _ in range(12)]
    for h in H[4:] if "jitter" in O else []:
        Line(h, 0, delay=5, jitter=O["jitter"], reorders=1)
    for h in H[::2] if "lag" in O else []:
        Line(h, 1, delay=O["lag"])
    S = {"window": f"{int(W * 1000)}ms"}
    if LANS > 1:
        S["interfaces"] = "eth0,eth1"
    if KEY:
        S["key_file"] = work("key")
        subprocess.run([sys.argv[1] + "/lineside", "keygen", work("key")], check=True, capture_output=True)
    loss = int(O.get("loss", d.choice([0, 10, 30])))
    for h in H:
        loss and h.lose(loss)
    for h in (H[4], H[9]) if PEERS else []:
        h.settings = {"peers": ",".join(a for x in H[:4] for a in x.addresses)}
        h.lose(loss or 1)
        h.sh("nft add rule ip l i ip daddr 224.0.0.0/4 drop")
    [Node(H[i % 4], "pub", f"i{i}", "-", 0, 0, **S)(f"declare z.{i}") for i in range(CROWD)]
    setlist([])
    time.sleep(1.2)
    began = now()
    pubs = [Pub("p0", H[:2]), Pub("p1", H[2:4])]
    desks = [Desk(k, h) for k, h in zip(["sub"] * 5 + ["watch", "watch", "map"], H[4:])]
    for it in desks + pubs:
        it.start()
    if not CONTROL:
        later(1, act)
    later(0.5, calls)
    later(SEC + 0.1, lambda: setlist([]))
    while agenda[0][0] < SEC + 2:
        clock, _, a = heapq.heappop(agenda)
        time.sleep(max(0, clock - (now() - began) / 1e6))
        try:
            a()
        except BrokenPipeError:
            pass
    time.sleep(max(0, SEC + 2 - (now() - began) / 1e6))
    for p in pubs:
        p.node.process.poll() is None and p.node("stop")
    time.sleep(W + 3)
    rec.update(
        began=began,
        ended=now(),
        died=[i.node.id for i in desks + pubs if i.node.process.poll() is not None],
        last=[i.node.id for i in desks],
    )
    for i in desks + pubs:
        i.node.kill()
    with open(work("run.json"), "w") as file:
        json.dump(rec, file)
    subprocess.run([sys.executable, f"{HERE}/judge.py", work()], check=True)
    return list(json.load(open(work("verdict.json")))["broken"])


main(scene, SEC + 150)
