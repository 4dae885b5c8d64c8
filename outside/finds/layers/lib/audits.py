"""Deals faults to desks that keep audit logs, and holds each replay against what the application wrote down (docs/audit.md).

python3 lib/audits.py RELEASE_DIR INCLUDE_DIR SEED [OPTION=VALUE...]"""

import base64
import bisect
import collections
import dataclasses
import datetime
import glob
import json
import random
import signal
import subprocess
import sys
import time
import zlib

sys.dont_write_bytecode = True
from net import HERE, Host, Net, install_python, main, now, play, sh


@dataclasses.dataclass
class Options:
    net: str = ""  # Any of key and lans, with commas between.
    loss: float = 1.0
    seconds: int = 30
    rate: int = 200  # Of each publisher.
    keep: str = "80s"  # A segment lasts a sixteenth of this.
    excerpts: int = 12  # Of each desk.


draw = random.Random(int(sys.argv[3]))
the = Options(**{k: type(getattr(Options, k))(v) for k, v in (it.split("=") for it in sys.argv[4:])})
STYLES = ["all", "list", "loop", "async", "durable", "watch"]
Event = dict[str, object]


class Node:
    def __init__(self, host: Host, script: str, *arguments: object) -> None:
        self.host, self.command, self.processes = host, [sys.executable, "-B", f"{HERE}/{script}", *arguments], []
        self.name = arguments[1]

    def start(self) -> None:
        self.processes.append(self.host.spawn(*self.command, stderr=open("errors", "a")))

    def switch(self, kind: str, on: bool) -> None:
        if kind in ("kill", "close"):
            self.processes[-1].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGTERM) if on else self.start()
        elif kind == "pause":
            self.processes[-1].send_signal(signal.SIGSTOP if on else signal.SIGCONT)
        elif kind == "full":
            sh(f"cat /dev/zero > {self.name}/ballast 2> /dev/null || true" if on else f"rm {self.name}/ballast")
        else:
            self.host.harm(kind, on)


def replay(*arguments: object) -> tuple[int, list[Event]]:
    done = subprocess.run(["lineside", "replay", *map(str, arguments), "--speed", "max", "--json"], capture_output=True)
    events = [json.loads(it) for it in done.stdout.splitlines()]
    for it in events:
        for key in ("payload", "value"):
            if key in it or key + "_base64" in it:
                it[key] = zlib.crc32(it[key].encode() if key in it else base64.b64decode(it.pop(key + "_base64")))
    if done.returncode not in (0, 3):
        print(arguments, done.stderr[-300:])
    return done.returncode, events


def is_same(played: Event, handed: Event) -> bool:
    """A subscriber's change of state is played as a watcher's would be."""
    if handed["event"] == "message" and played["event"] in ("put", "delete", "no_payload"):
        return all(played[it] == handed[it] for it in ("publisher", "epoch", "topic", "seq"))
    spans = ("lag_us", "length_us")
    return all(
        abs(played[key] - value) <= 1 if key in spans and key in played else played.get(key, value) == value
        for key, value in handed.items()
    )


def standing(events: list[Event]) -> dict[tuple, object]:
    """What these add up to on a screen: the keys, and what is behind, stale or silent."""
    stands: dict[tuple, object] = {}
    for it in events:
        kind, topic, publisher = it["event"], it.get("topic"), it.get("publisher")
        if kind == "start":
            stands.clear()
        elif kind == "put":
            stands["key", topic, it["key"]] = it["value"]
        elif kind == "delete":
            stands.pop(("key", topic, it["key"]), None)
        elif kind == "removed":
            stands = {key: value for key, value in stands.items() if key[1] != topic}
        for what, subject, begins, ends in [
            ("behind", topic, ["behind"], ["current"]),
            ("silent", publisher, ["silent"], ["back", "closed", "new_epoch", "name_conflict"]),
            ("deaf", None, ["deaf"], ["hearing"]),
            ("in_step", topic, ["in_step"], ["out_of_date"]),
            ("stale", topic, ["stale"], ["fresh"]),
            ("synced", None, ["synced"], ["unsynced"]),
        ]:
            if kind in begins:
                stands[what, subject] = True
            elif kind in ends:
                stands.pop((what, subject), None)
    return stands


def find(part: list[Event], handed: list[Event], start: int) -> tuple[int, int]:
    """The longest slice of what was handed over with which this part ends."""
    best = start, start
    for end in range(start, len(handed) if part else 0):
        length = 0
        while length < min(len(part), end + 1 - start) and is_same(part[-1 - length], handed[end - length]):
            length += 1
        best = max(best, (end + 1 - length, end + 1), key=lambda it: it[1] - it[0])
    return best


def stamp(at: float) -> str:
    return datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat()


def judge(desk: str, faults: list[tuple[str, float, float]], recorded: set[tuple], began: float) -> list[str]:
    times, clocks, handed = zip(*(json.loads(it) for it in open(f"{desk}.record")), strict=True)
    broken, counts, handed = collections.defaultdict(list), collections.Counter(), list(handed)
    identity = lambda it: tuple(it[key] for key in ("publisher", "epoch", "topic", "seq"))
    logs = sorted(glob.glob(f"{desk}/audit/*"))

    def check(log: str, first: float = 0, last: float = 0) -> set[int]:
        """Returns which events were played."""
        span = ["--from", stamp(first), "--until", stamp(last)] if first else []
        code, events = replay("archive/", "--as", log, *span)
        parts, starts, shown, reached = [[]], [first - 0.5], set(), 0
        label = f"{first - began:.3f} to {last - began:.3f}" if first else "whole"
        for it in events:
            if it["event"] == "hole":
                parts.append([])
                starts.append(datetime.datetime.fromisoformat(it["until"]).timestamp())
            else:
                parts[-1].append(it)
        for index, part in enumerate(parts):
            start, end = find(part, handed, max(reached, bisect.bisect(times, starts[index])))
            opening, counts["holes"] = part[: len(part) - (end - start)], counts["holes"] + (index > 0 and not first)
            if start == end:
                continue
            broken["invented"] += [f"{label}: {it}" for it in opening if it["event"] in ("message", "loss")][-1:]
            # A subscriber's messages of state are no keys on a screen.
            told, stood = standing(opening + part[len(opening) :][:50]), standing(handed[: min(end, start + 50)])
            differs = {it for it in told.items() ^ stood.items() if desk == "watch" or it[0][0] != "key"}
            broken["standing"] += [f"{label}, part {index}: {differs}"] * bool(differs)
            for at, it in zip(range(start, end), part[len(opening) :], strict=True):
                if it["event"] == "no_payload":
                    broken["payload-not-found"] += [f"{label}: {it}"] * (identity(it) in recorded)
                if "age_us" in it and "published_ns" in handed[at]:
                    error = (clocks[at] - handed[at]["published_ns"]) / 1000 - it["age_us"]
                    broken["age"] += [f"{label}: {it} is {-error:.0f} us too old"] * (error < -2000)
            shown, reached = shown | set(range(start, end)), end
        counts[f"exit {code}"] += 1
        broken["failed"] += [label] * (code not in (0, 3))
        lacks = len(parts) > 1 or any(it["event"] in ("no_payload", "loss") for it in events)
        owed = [at for at, it in enumerate(times) if not first or first + 0.5 < it < last]
        lacks |= len(logs) == 1 and any(at not in shown and handed[at]["event"] not in ("start", "end") for at in owed)
        broken["gave-0"] += [label] * (code == 0 and lacks)
        return shown

    shown = set().union(*map(check, logs))
    for at in set(range(len(handed))) - shown:
        # A crash may take the last second. A full disk may too, and its log is tried again each second.
        excuses = [(start - 1, start + 0.1 if kind == "kill" else end + 2) for kind, start, end in faults]
        is_excused = handed[at]["event"] in ("start", "end") or any(a < times[at] < b for a, b in excuses)
        broken["not-logged"] += [f"{times[at] - began:.3f} {handed[at]}"] * (not is_excused)
    for _ in range(the.excerpts):
        first = began + draw.uniform(2, the.seconds)
        check(draw.choice(logs), first, first + draw.choice([0.7, 1, 3]))
    print(f"{desk}: {len(handed)} events, {len(shown)} played, {len(logs)} logs, {dict(counts)}")
    return [f"{desk} {rule}: {len(it)}, such as {it[0]}; {it[-1]}" for rule, it in broken.items() if it]


def scene() -> list[str]:
    install_python()
    net = Net(the.net, the.loss)
    net.settings["window"] = "3s"
    recorder = Host(net).spawn("lineside", "record", "archive/", ">", "--keep", "1h", stderr=subprocess.DEVNULL)
    roles = [("plain",), ("quiet",), ("bare",), ("feed", "a"), ("feed", "b"), ("other", "c")]
    hosts = [Host(net) for _ in roles]
    desks = []
    for it in STYLES:
        sh(f"mkdir {it}; mount -t tmpfs -o size=16m tmpfs {it}")
        host = Host(net, audit_dir=f"{it}/audit", audit_keep=the.keep, desk_name=it)
        desks.append(Node(host, "audit_node.py", it, it, draw.random()))
    publishers, origin = [Node(Host(net), "audit_node.py", "keep", "box")], now()
    for host, (name, *member) in zip(hosts, roles, strict=True):
        rate = 5 if name == "quiet" else the.rate
        publishers.append(Node(host, "history_node.py", "publish", name, rate, origin + 2, origin + 900, *member))
    began, faults, story = time.time(), collections.defaultdict(list), []
    agenda = [(the.seconds + 3, lambda: [it.switch("close", True) for it in desks])]
    for node in publishers + desks:
        kinds = "kill close pause cut mute lossy".split() + ["full", "full"] * (node in desks)
        agenda.append((t := 1, node.start))
        while (t := max(t, 3) + draw.uniform(3, 8)) < the.seconds - 2:
            kind, length = draw.choice(kinds), min(draw.choice([0.5, 1.5, 3, 5]), the.seconds - t)
            length = max(length, 1.5) if kind == "close" else length
            agenda += [(t + length * (not on), lambda a=(kind, on), it=node: it.switch(*a)) for on in (True, False)]
            faults[node.name] += [(kind, began + t, began + t + length)] * (kind in ("kill", "full"))
            story.append(f"{node.name} {kind} {t:.1f}-{(t := t + length):.1f}")
    play(agenda)
    wrong = [f"{node.name} exited with {it.returncode}" for node in desks for it in node.processes if it.wait() > 0]
    recorder.send_signal(signal.SIGINT), recorder.wait()
    for it in [it for node in publishers for it in node.processes]:
        it.kill()
    messages = (it for it in replay("archive/")[1] if it["event"] == "message")
    recorded = {(it["publisher"], it["epoch"], it["topic"], it["seq"]) for it in messages}
    wrong += [it for desk in STYLES for it in judge(desk, faults[desk], recorded, began)]
    print(f"began at {began:.3f}:", "; ".join(story), file=open("story", "w") if not wrong else sys.stdout)
    if wrong:
        print(*{it for it in open("errors") if "Error" in it or "panic" in it})
    return wrong


main(scene, limit=300)
