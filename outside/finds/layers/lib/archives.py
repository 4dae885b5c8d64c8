"""Deals faults to a recorder and damages its archive. A replay of any part that gives 0 must have all of that part.

python3 lib/archives.py RELEASE_DIR INCLUDE_DIR SEED"""

import collections
import datetime
import glob
import json
import os
import random
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from net import Host, Net, install_python, main, play

FEED = """
import itertools, lineside, time
it, log = lineside.Publisher("feed", window="2s"), open("sent", "w", buffering=1)
for n in itertools.count(1):
    it.publish(f"t.{n % 3}", b"%d" % n), it.put("t.s", f"k{n % 5}", b"%d" % n), it.mark_complete()
    print(n, time.time(), file=log), time.sleep(0.005)
"""
draw = random.Random(int(sys.argv[3]))


def replay(start: float, end: float, *patterns: str) -> tuple[int, list[dict]]:
    times = [datetime.datetime.fromtimestamp(it, datetime.UTC).isoformat() for it in (start, end)]
    command = [
        "lineside",
        "replay",
        "archive/",
        *patterns,
        "--from",
        times[0],
        "--until",
        times[1],
        "--speed",
        "max",
        "--json",
    ]
    done = subprocess.run(command, capture_output=True, text=True)
    return done.returncode, [json.loads(it) for it in done.stdout.splitlines()]


def scene() -> list[str]:
    install_python()
    net = Net(loss=1)
    feed, desk, recorders, story = Host(net), Host(net), [], []
    publisher = feed.spawn(sys.executable, "-c", FEED)
    start = lambda: recorders.append(
        desk.spawn("lineside", "record", "archive/", ">", "--rotate", "2s", "--keep", "1h")
    )
    time.sleep(3)
    start()

    def switch(kind: str, on: bool) -> None:
        if kind in ("kill", "stop"):
            recorders[-1].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGINT) if on else start()
        elif kind == "pause":
            recorders[-1].send_signal(signal.SIGSTOP if on else signal.SIGCONT)
        else:
            desk.harm(kind, on)

    began, agenda, t = time.time(), [], 0.0
    for kind in draw.sample(["kill", "stop", "pause", "cut"], 4):
        t, length = t + draw.uniform(3, 5), draw.choice([1.5, 4])
        agenda += [(t + length * (not on), lambda a=(kind, on): switch(*a)) for on in (True, False)]
        story.append(f"{kind} {t:.1f}-{(t := t + length):.1f}")
    play([*agenda, (t + 5, lambda: switch("stop", True))])
    recorders[-1].wait(), publisher.kill()
    print(*story, sep="; ")
    sent = {int(n): float(at) for n, at in (it.split() for it in open("sent") if it.endswith("\n"))}
    broken, codes = collections.defaultdict(list), collections.Counter()
    for damage in ("none", "flip", "cut", "delete"):
        path = draw.choice(glob.glob("archive/*.history"))
        with open(path, "r+b") as file:
            file.seek(draw.randrange(os.path.getsize(path)))
            {
                "none": int,
                "flip": lambda: file.write(b"\xa5\x5a"),
                "cut": file.truncate,
                "delete": lambda: os.remove(path),
            }[damage]()
        for _ in range(60):
            first, length, topic = (
                began + draw.uniform(-0.3, t + 6),
                draw.choice([0.7, 1.5, 3, 8]),
                draw.choice([None, 1]),
            )
            code, events = replay(first, first + length, *["t.1"] * bool(topic))
            got = [int(it["payload"]) for it in events if it["event"] == "message"]
            owed = {n for n, at in sent.items() if first + 0.05 < at < first + length - 0.3 and topic in (None, n % 3)}
            kinds = {it["event"] for it in events}
            what = f"{damage} {first - began:.2f}+{length} gave {code}, {len(owed - set(got))} short, {sorted(kinds)}"
            codes[code] += 1
            broken["twice"] += [what] * (len(got) != len(set(got)))
            broken["other-topic"] += [what] * any(topic not in (None, n % 3) for n in got)
            broken["failed"] += [what] * (code not in (0, 3))
            broken["short"] += [what] * bool(code == 0 and owed - set(got))
    print("exit codes:", dict(codes))
    return [f"{rule}: {len(it)}, such as {it[:4]}" for rule, it in broken.items() if it]


main(scene)
