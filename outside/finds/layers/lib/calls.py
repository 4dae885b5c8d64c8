"""Deals faults to servers and callers, plays their packets again, and holds their records against docs/requests.md.

python3 lib/calls.py RELEASE_DIR INCLUDE_DIR SEED [OPTION=VALUE...]"""

import collections
import dataclasses
import heapq
import json
import random
import select
import signal
import socket
import sys
import threading

sys.dont_write_bytecode = True
from net import HERE, Host, Net, install_python, main, now, play


@dataclasses.dataclass
class Options:
    net: str = ""  # Any of key, lans and peers, with commas between.
    loss: float = 1.0
    seconds: int = 45
    replays: int = 0  # With 1, a third of the packets come again, up to 15 s later.


draw = random.Random(int(sys.argv[3]))
the = Options(**{k: type(getattr(Options, k))(v) for k, v in (it.split("=") for it in sys.argv[4:])})
faults: list[list] = []  # Each has a node, a kind, a start and an end.


class Node:
    def __init__(self, host: Host, *arguments: str) -> None:
        self.host, self.arguments, self.lives = host, arguments, 0

    def start(self) -> None:
        self.lives += 1
        role, name, *rest = self.arguments
        name += f"-{self.lives}" * (role == "call")
        self.process = self.host.spawn(sys.executable, "-B", f"{HERE}/request_node.py", role, name, *rest)

    def switch(self, kind: str, on: bool) -> None:
        if on:
            self.fault = [self, kind, now(), float("inf")]
            faults.append(self.fault)
        if kind in ("kill", "close"):
            self.process.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGTERM) if on else self.start()
        elif kind == "pause":
            self.process.send_signal(signal.SIGSTOP if on else signal.SIGCONT)
        else:
            self.host.harm(kind, on)
        if not on:
            self.fault[3] = now() + (kind in ("kill", "close"))  # Python takes a while to start.


def replay(ports: list[str], count: list[int]) -> None:
    """Sends each host some of the unicast and offers that it has had, again and past any cut."""
    taps, waiting, dice = [], [], random.Random(1)
    for port in ports:
        taps.append(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)))
        taps[-1].bind((port, 0))
    while True:
        for tap in select.select(taps, [], [], 0.01)[0]:
            frame, (_, _, way, *_) = tap.recvfrom(2000)
            if way == socket.PACKET_OUTGOING and frame[12:14] == b"\x08\0" and frame[23] == 17 and dice.random() < 0.33:
                frame = frame[:40] + b"\0\0" + frame[42:]  # The kernel had left the checksum to the card.
                heapq.heappush(waiting, (now() + 15 * dice.random() ** 4, id(frame), tap, frame))
        while waiting and waiting[0][0] < now():
            _, _, tap, frame = heapq.heappop(waiting)
            count[0] += bool(tap.send(frame))


def judge(began: float) -> list[str]:
    calls, answers, takes = {}, {}, collections.defaultdict(list)
    for line in open("log"):
        it = json.loads(line)
        if it["what"] == "take":
            takes[it["id"]].append(it)
        elif it["what"] != "open":
            (calls if it["what"] == "call" else answers)[it["id"]] = it
    broken, seen = collections.defaultdict(list), collections.Counter()
    for label, call in calls.items():
        answer, taken, deadline = answers.get(label), takes.get(label, []), call["t"] + call["timeout"]
        end = answer["t"] if answer else deadline
        mine = [it for it in faults if it[0].arguments[1] in (call["name"], call["caller"].split("-")[0])]
        near = [it for it in mine if it[2] < end and it[3] > call["t"] - 1 and it[1] != "lan0"]
        was_paused = any(it[1] == "pause" and it[0].arguments[0] == "call" for it in near)
        kind = answer["answer"] if answer else "none"
        is_calm = not near and call["timeout"] >= 0.5 and call["t"] > began + 3 and answer
        is_out = [
            it for it in mine if it[1] in ("kill", "pause", "cut") and it[2] < call["t"] - 0.2 and it[3] - 1 > end
        ]
        seen[kind], seen["calm"] = seen[kind] + 1, seen["calm"] + bool(is_calm)
        rules = {
            "twice": len(taken) > 1,
            "altered": not all(it["whole"] for it in taken) or (kind == "reply" and not answer["whole"]),
            "not-delivered-but-taken": kind not in ("reply", "unknown", "none") and taken,
            "reply-of-nobody": kind == "reply" and [it["epoch"] for it in taken] != [answer["epoch"]],
            "taken-after-answer": answer and taken and taken[0]["t"] > end,
            "taken-late": taken and taken[0]["t"] > deadline + 0.02 and not was_paused,
            "answered-late": end > deadline + 0.25 and not was_paused,
            "unknown-early": kind == "unknown" and end < deadline and not any(it[1] == "close" for it in near),
            "calm-unserved": is_calm and kind != "reply",
            # A caller with `peers` can take 5 s to find a member that has started.
            "calm-wrong-member": is_calm and taken and taken[0]["member"] == "b" and "peers" not in the.net,
            "unknown-in-old-outage": kind == "unknown" and call["name"] == "solo" and is_out and not the.replays,
            "ambiguous": kind == "ambiguous",
        }
        for rule in (name for name, is_broken in rules.items() if is_broken):
            broken[rule].append(
                f"{label} {call['name']} at {call['t'] - began:.3f}+{call['timeout']}: {kind} at {end - began:.3f}"
            )
    print(f"{len(calls)} calls, {len(faults)} faults: {dict(seen)}")
    if broken:
        print("; ".join(f"{'/'.join(n.arguments[1:])} {k} {a - began:.2f}-{b - began:.2f}" for n, k, a, b in faults))
    wrong = [f"{rule}: {len(cases)}, such as {'; '.join(cases[:3])}" for rule, cases in broken.items()]
    return wrong + ["nothing was served"] * (not seen["reply"]) + ["phantom"] * bool(takes.keys() - calls.keys())


def scene() -> list[str]:
    install_python()
    net = Net(the.net, the.loss)
    servers = [Node(Host(net), "serve", *it) for it in (["solo"], ["feed", "a"], ["feed", "b"])]
    callers = [Node(Host(net), "call", f"c{n}") for n in range(3)]
    if "peers" in the.net:
        for it in callers[:2]:
            it.host.use_peers(*(server.host for server in servers))
    agenda, replayed = [(the.seconds, lambda: None)], [0]
    for node in servers + callers:
        kinds = "kill pause pause cut deaf mute lossy".split() + ["lan0"] * (net.lans > 1)
        kinds += ["kill", "close"] * (node in servers)
        agenda.append((t := 1.2, node.start))
        while (t := t + draw.uniform(3, 9)) < the.seconds - 3:
            kind, length = draw.choice(kinds), draw.choice([0.01, 0.08, 0.3, 0.3, 1.5, 1.5, 3, 12])
            length = min(max(length, 0.3 * (kind == "close")), the.seconds - 2 - t)
            agenda += [(t + length * (not on), lambda a=(kind, on), it=node: it.switch(*a)) for on in (True, False)]
            t += length
    if the.replays:
        ports = [port for it in servers + callers for port in it.host.ports]
        threading.Thread(target=replay, args=(ports, replayed), daemon=True).start()
    began = now()
    play(agenda)
    died = [it.arguments for it in servers + callers if it.process.poll() is not None]
    for it in callers + servers:
        it.process.kill(), it.process.wait()
    print(f"{replayed[0]} packets were played again")
    return judge(began) + [f"{it} died" for it in died]


main(scene)
