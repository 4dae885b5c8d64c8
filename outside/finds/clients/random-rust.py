#!/usr/bin/env python3
"""Rust subscribers, watchers and live maps, some in edge-triggered loops, dawdle and change what they want at random. Two
plain publishers and two members retire topics, and are killed, closed and cut off. Each desk judges what it is given.

SEED chooses the faults and the calls, DURATION and WINDOW are in seconds, and LOSS is in percent. X_NAME gives the desks
LINESIDE_NAME, and RATE limits their links. The control has no faults, and its desks are quick."""

import functools
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path
from time import monotonic as now

from rig import CONTROL, main, need, verdict

SEED, DURATION, WINDOW, LOSS = (
    int(os.environ.get(*it)) for it in (("SEED", 1), ("DURATION", 30), ("WINDOW", 2), ("LOSS", 2))
)
PUBLISHERS = {"p": ["p"], "q": ["q"], "fa": ["f", "a"], "fb": ["f", "b"]}
KINDS = ["subscriber", "edge-subscriber", "watcher", "edge-watcher", "map"]
CALM_S = 2 * WINDOW + 5


def inflict(rig, start, desks, end):
    dice, cures = random.Random(SEED), {}
    processes = {host: start(host) for host in PUBLISHERS}
    due = now() + 2
    while now() < end or cures:
        time.sleep(0.02)
        for victim in [victim for victim, (when, _) in cures.items() if now() > min(when, end)]:
            cures.pop(victim)[1]()
        if CONTROL or not due < now() < end:
            continue
        fault, host = dice.choice(["kill", "close", "cut", "cut-desk", "stop-desk"]), dice.choice([*PUBLISHERS])
        host = dice.choice(["d1", "d2"]) if "desk" in fault else host
        # Overlapping faults of members are a known issue.
        if (victim := host.rstrip("ab")) in cures:
            continue
        if fault.startswith("cut"):
            rig.cut(host)
            cure = functools.partial(rig.mend, host)
        elif fault == "stop-desk":
            process = desks[host, dice.choice(KINDS)].popen
            process.send_signal(signal.SIGSTOP)
            cure = functools.partial(process.send_signal, signal.SIGCONT)
        else:
            processes[host].kill() if fault == "kill" else processes[host].tell()
            cure = functools.partial(lambda host: processes.update({host: start(host)}), host)
        length = dice.choice([0, 0.3, 1, 0.7 * WINDOW, 1.3 * WINDOW, 2.6 * WINDOW])
        cures[victim], due = (now() + length, cure), now() + dice.uniform(0.3, 2.5)
        print(f"{now() - end + DURATION:.2f} {fault} {host} {length:.1f}", end="; ")
    print()


def scene(rig):
    program = rig.rust(Path(__file__).with_name("random_rust.rs"))
    rules = (
        "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
        f"add rule ip t c meta l4proto udp numgen random mod 100 < {LOSS} drop"
    )
    for host in () if CONTROL else ("d1", "d2"):
        rig.run(*rig.on(host), "nft", rules)
        if rate := os.environ.get("RATE"):
            rig.run(*f"tc qdisc add dev to-{host} root tbf rate {rate} burst 20k latency 50ms".split())
    began = now()
    times = {"BEGAN_MS": began, "FAULTS_MS": DURATION, "CALM_MS": CALM_S, "AWAY_MS": 2.7 * WINDOW}
    rig.env |= {name: str(int(it * 1000)) for name, it in times.items()} | {"LINESIDE_WINDOW": f"{WINDOW}s"}
    settings = {f"LINESIDE_{name[2:]}": value for name, value in os.environ.items() if name.startswith("X_")}
    places = [(host, kind) for host in ("d1", "d2") for kind in KINDS]
    desks = {it: rig.start(it[0], program, it[1], SEED * 1000 + n, **settings) for n, it in enumerate(places)}
    inflict(rig, lambda host: rig.start(host, program, *PUBLISHERS[host]), desks, began + DURATION)
    wrongs = set()
    for place, desk in desks.items():
        desk.reader.join(CALM_S + 5)
        if not desk.all("done"):
            wrongs.add(f"{place[1]} crashed or hung")
            print("WRONG", *place, "did not finish; exit", desk.popen.poll(), flush=True)
            if desk.popen.poll() is None and shutil.which("gdb"):
                subprocess.run(
                    ["gdb", "-batch", "-ex", "thread apply all bt 25", "-p", str(desk.popen.pid)], timeout=30
                )
        for it in desk.all("wrong"):
            print("WRONG", *place, it["kind"], it["story"])
            wrongs.add(it["kind"])
        need(wrongs or desk.all("done")[0]["count"] > 100, f"{place} got next to nothing")
    return verdict(f"nothing wrong on seed {SEED}", sorted(wrongs), wrongs)


if __name__ == "__main__":
    main(scene)
