"""Deals faults to publishers with histories and desks with bookmarks, and holds their records against docs/history.md.

python3 lib/histories.py RELEASE_DIR INCLUDE_DIR SEED [OPTION=VALUE...]"""

import collections
import dataclasses
import json
import random
import signal
import sys

sys.dont_write_bytecode = True
from history_node import topic_of
from net import HERE, Host, Net, install_python, main, now, play


@dataclasses.dataclass
class Options:
    net: str = ""  # Any of key, lans and peers, with commas between.
    loss: float = 1.0
    seconds: int = 35
    calm: int = 18
    rate: int = 500  # Of each publisher.
    window: int = 2


draw = random.Random(int(sys.argv[3]))
the = Options(**{k: type(getattr(Options, k))(v) for k, v in (it.split("=") for it in sys.argv[4:])})
story: list[str] = []


class Node:
    def __init__(self, host: Host, *arguments: object) -> None:
        self.host, self.arguments, self.processes = host, arguments, []

    def start(self) -> None:
        command = [sys.executable, "-B", f"{HERE}/history_node.py", *self.arguments]
        self.processes.append(self.host.spawn(*command, stderr=open("errors", "a")))

    def switch(self, kind: str, on: bool) -> None:
        if kind in ("kill", "close"):
            self.processes[-1].send_signal(signal.SIGKILL if kind == "kill" else signal.SIGTERM) if on else self.start()
        elif kind == "pause":
            self.processes[-1].send_signal(signal.SIGSTOP if on else signal.SIGCONT)
        else:
            self.host.harm(kind, on)


def owed() -> dict[tuple[str, int], dict[int, tuple[str, int, bool]]]:
    """For each life, the stream and number of each message, and whether a history said that it was on disk."""
    reaches, lives = collections.defaultdict(int), collections.defaultdict(dict)
    for name, epoch, first, last, is_safe in map(json.loads, open("published")):
        reaches[name, epoch, first, is_safe] = last
    for (name, epoch, first, is_safe), last in sorted(reaches.items(), key=lambda it: it[0][3]):
        counts = collections.Counter()
        for n in range(first + 1, last + 1):
            _, stream, is_end = topic_of(name, n)
            counts[stream] += 1
            if not is_end:
                lives[name, epoch][n] = stream, n if name == "feed" else counts[stream], is_safe
    return lives


def judge(desk: str, began: float) -> list[str]:
    broken, got, losses = collections.defaultdict(list), collections.defaultdict(dict), collections.defaultdict(list)
    last, behind, told, unwarned, starts = {}, set(), collections.Counter(), [], 0
    for kind, *fields in (json.loads(it) for it in open(f"{desk}.record") if it.endswith("\n")):
        if kind == "start":
            behind, starts = set(), starts + 1
        elif kind in ("Behind", "Current"):
            (behind.add if kind == "Behind" else behind.discard)(fields[0])
        elif kind == "loss":
            losses[tuple(fields[:2])].append(fields[2:])
        elif kind in ("NewEpoch", "Closed", "Retired") and "/" not in fields[1]:
            told[key := (kind, *fields[:3])] += 1
            broken["told-twice"] += [f"{key} at {fields[3] - began:.2f}"] * (told[key] > 1)
        elif kind == "message":
            name, epoch, n, seq, topic, is_whole, at, asked_at, said_at = fields
            what, key = f"{topic} {epoch % 9999} #{n} at {asked_at - began:.2f}", (name, epoch, topic_of(name, n)[1])
            broken["twice" if n in got[name, epoch] else "order"] += [what] * (n <= last.get(key, 0))
            broken["altered"] += [what] * (not is_whole)
            broken["unannounced"] += [what] * (not told["NewEpoch", None, name, epoch])
            broken["after-end"] += [what] * (told["Closed", None, name, epoch] + told["Retired", topic, name, epoch])
            last[key], got[name, epoch][n] = n, (at, said_at, what)
            unwarned += [(name, epoch, n, asked_at, what)] * (topic not in behind and name != "feed")
    # A message had been published by the time that the next was written. A feed's have no time, since members must agree.
    for (name, epoch), life in got.items():
        young = (it[2] for n, it in life.items() if n + 1 in life and it[1] > life[n + 1][0] + 0.002)
        broken["age-young"] += young if name != "feed" else []
    for name, epoch, n, asked_at, what in unwarned:
        age = asked_at - got[name, epoch].get(n + 1, [asked_at])[0]
        broken["old-unwarned"] += [f"{what}, {age:.2f} s old"] * (age > 0.3)
    for (name, epoch), life in owed().items():
        for n, (stream, seq, is_safe) in life.items():
            if n not in got[name, epoch]:
                notices = [it for it in losses[name, epoch] if it[0] in (stream, ">")]
                named = [it for it in notices if it[1] <= seq <= (it[2] or seq)]
                is_unseen = not got[name, epoch] and not is_safe
                what = f"{stream} {epoch % 9999} #{n} {[(*it[:4], round(it[4] - began, 2)) for it in named[-2:]]}"
                broken["silent"] += [what] * (not named and not is_unseen)
                broken["on-disk-but-lost"] += [what] * bool(named and is_safe)
    broken["still-behind"] += behind
    print(f"{desk}: {sum(map(len, got.values()))} messages, {sum(map(len, losses.values()))} losses, {starts} starts")
    return [f"{desk} {rule}: {len(it)}, such as {it[0]}; {it[-1]}" for rule, it in broken.items() if it]


def scene() -> list[str]:
    install_python()
    net = Net(the.net, the.loss)
    net.settings["window"] = f"{the.window}s"
    hosts = [Host(net) for _ in range(9)]
    began, roles = now(), [("plain",), ("quiet",), ("bare",), ("feed", "a"), ("feed", "b")]
    publishers = [
        Node(host, "publish", name, 5 if name == "quiet" else the.rate, began + 4, began + the.seconds + 2, *member)
        for host, (name, *member) in zip(hosts, roles, strict=False)
    ]
    names = ["healthy", "fickle", "faulty", "other"]
    desks = [Node(host, "follow", name, draw.random()) for host, name in zip(hosts[5:], names, strict=True)]
    if "peers" in the.net:
        for it in desks[1::2]:
            it.host.use_peers(*hosts[:5])
    agenda = [(the.seconds, lambda: open("calm", "w").close()), (the.seconds + the.calm, lambda: None)]
    for node in publishers + desks:
        kinds = "kill kill kill pause cut deaf mute lossy".split() + ["lan0"] * (net.lans > 1)
        kinds += ["close", "close"] * (node in publishers)
        agenda.append((t := 4 if node in publishers else 1, node.start))
        while node is not desks[0] and (t := max(t, 4) + draw.uniform(2, 7)) < the.seconds - 2:
            kind, length = draw.choice(kinds), min(draw.choice([0.1, 0.5, 1.5, 3, 3, 6, 12]), the.seconds - t)
            agenda += [(t + length * (not on), lambda a=(kind, on), it=node: it.switch(*a)) for on in (True, False)]
            story.append(f"{node.arguments[1]}{''.join(node.arguments[5:])} {kind} {t:.1f}-{(t := t + length):.1f}")
    play(agenda)
    processes = [(node, it) for node in publishers + desks for it in node.processes]
    wrong = [
        f"{node.arguments[1]} exited with {it.returncode}" for node, it in processes if it.poll() not in (None, 0, -9)
    ]
    if wrong:
        print(*(it for it in open("errors") if "Error" in it or "panic" in it))
    for _, it in reversed(processes):
        it.kill(), it.wait()
    wrong += [it for name in names for it in judge(name, began)]
    print(f"began at {began:.3f}:", "; ".join(story), file=open("story", "w") if not wrong else sys.stdout)
    return wrong


main(scene)
