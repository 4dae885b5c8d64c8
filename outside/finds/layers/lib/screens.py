"""Deals faults to publishers of state and to `lineside web`, and holds every frame against what was true.

python3 lib/screens.py RELEASE_DIR INCLUDE_DIR SEED [key,lans,peers]"""

import collections
import json
import random
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from net import Host, Net, install_python, main, now, play

# Each tick sets one of 20 keys to the time, in turn, and deletes or restores a further key.
BOX = """
import itertools, lineside, sys, time
name, now = sys.argv[1], lambda: time.clock_gettime(time.CLOCK_BOOTTIME)
it = lineside.Publisher(name, scope=name + ".>")
it.put(name + ".s", "born", b"%f" % now()), it.put(name + ".quiet", "k", b"\\xff<b>"), it.mark_complete()
for n in itertools.count(1):
    it.put(name + ".s", f"k{n % 20}", b"%f" % now()), it.publish(name + ".m", b"%d" % n)
    it.put(name + ".s", "odd", b"%f" % now()) if n % 50 < 25 else it.delete(name + ".s", "odd")
    time.sleep(0.002)
"""
READER = "import sys, urllib.request as u\nfor it in u.urlopen('http://127.0.0.1:8080/events'): print(it.decode(), end='', flush=True)"
draw, features = random.Random(int(sys.argv[3])), "".join(sys.argv[4:])


def judge(
    reader: subprocess.Popen, faults: list[list], broken: dict[str, list[str]], seen: collections.Counter
) -> None:
    picture, offset, last = {}, None, {}
    for frame in (json.loads(line[5:]) for line in reader.stdout if line.startswith("data:")):
        offset = min(offset or now(), now() - frame["at_ms"] / 1000)
        at, is_live = offset + frame["at_ms"] / 1000, frame["is_complete"] and frame["is_fresh"]
        picture = {} if frame["is_whole"] else picture
        picture |= {(it["topic"], it["key"]): it for it in frame["entries"]}
        for topic, key in frame["deleted"]:
            del picture[topic, key]
        for it in frame["events"]:
            place = it.get("epoch"), it.get("stream")
            if it["event"] == "message":
                broken["gap"] += [str(it)] * (it["seq"] != last.get(place, it["seq"] - 1) + 1)
                last[place] = it["seq"]
            elif it["event"] == "loss" and it["last"]:
                last[place] = it["last"]
        out = {name for name, start, end in faults if start + 0.5 < at < end}
        is_calm = not any(start - 0.1 < at < end + 2 for _, start, end in faults)
        seen.update(frames=1, live=is_live, out=bool(out), calm=is_calm)
        for (topic, key), it in picture.items():
            is_out = out & {topic.split(".")[0], "desk"}
            broken["live-in-a-fault"] += [f"{topic} {key} at {at:.2f}"] * bool(it["is_live"] and is_out)
            is_old = key[0] == "k" and "value" in it and at - float(it["value"]) > 1
            broken["old-but-live"] += [f"{topic} {key} at {at:.2f}"] * (it["is_live"] and is_old and is_calm)
            broken["grey-in-calm"] += [f"{topic} {key} at {at:.2f}"] * (is_calm and not it["is_live"])
        broken["page-live-in-a-fault"] += [f"{out} at {at:.2f}"] * bool(is_live and out)
        broken["page-grey-in-calm"] += [f"at {at:.2f}"] * (is_calm and not is_live)


def scene() -> list[str]:
    install_python()
    net = Net(features, 1)
    hosts = {name: Host(net) for name in ("north", "south", "desk")}
    if "peers" in features:
        hosts["desk"].use_peers(hosts["north"], hosts["south"])
    processes = {name: hosts[name].spawn(sys.executable, "-c", BOX, name) for name in ("north", "south")}
    hosts["desk"].spawn("lineside", "web", ">", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(4)
    reader = hosts["desk"].spawn(sys.executable, "-c", READER, stdout=subprocess.PIPE, text=True)
    faults, broken, seen = [["", 0, now()]], collections.defaultdict(list), collections.Counter()
    threading.Thread(target=judge, args=(reader, faults, broken, seen), daemon=True).start()

    def switch(name: str, kind: str, on: bool) -> None:
        if not on:
            faults[-1][2] = now()
        if kind == "kill" and not on:
            processes[name] = hosts[name].spawn(sys.executable, "-c", BOX, name)
        elif kind in ("kill", "pause"):
            processes[name].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP if on else signal.SIGCONT)
        else:
            hosts[name].harm(kind, on)
        if on:
            faults.append([name, now(), float("inf")])
            print(f"{name} {kind} at {now():.2f}")

    agenda, t = [(60, lambda: None)], 0.0
    while (t := t + draw.uniform(3, 5)) < 45:
        name, length = draw.choice(list(hosts)), draw.choice([0.7, 2, 2, 13])
        kind = draw.choice(["cut", "deaf"] if name == "desk" else ["kill", "kill", "pause", "cut", "mute"])
        agenda += [(t + length * (not on), lambda a=(name, kind, on): switch(*a)) for on in (True, False)]
        t += length
    play(agenda)
    print(dict(seen))
    return [f"{rule}: {len(it)}, from {it[0]} to {it[-1]}" for rule, it in list(broken.items()) if it] + [
        "no frames"
    ] * (seen["frames"] < 900)


main(scene)
