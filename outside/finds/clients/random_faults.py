"""What the two random checkers share: two publishers and seven desks under random faults, and their logs.

SEED chooses the faults and the calls, but not the timing. DURATION is in seconds, LOSS the desks' loss in percent,
and FAULTS a list of faults. KEEP names a new folder for the logs. X_NAME gives every process LINESIDE_NAME.
"""

import collections
import functools
import json
import os
import random
import signal
import time
from pathlib import Path
from time import monotonic as now

from rig import CONTROL, need, verdict

SEED = int(os.environ.get("SEED", "1"))
DURATION = float(os.environ.get("DURATION", "30"))
FAULTS = ["kill", "close", "pause", "cut-desk", "cut-publisher"]
DESK_HOSTS = ("d1", "d2")
NEVER = float("inf")


@functools.cache
def matches(pattern, topic):
    return all(wanted in ("*", ">", token) for wanted, token in zip(pattern.split("."), topic.split(".")))


def open_log(path):
    """Returns a function that writes its arguments as one line. A kill loses no line."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    return lambda *fields: os.write(descriptor, (json.dumps(fields) + "\n").encode())


def read_log(path):
    return map(json.loads, open(path))


class Judge:
    """Reads one desk's log. A line of kind K goes to the method `on_k`, if there is one."""

    def __init__(self, path, truth, began):
        self.path, self.truth, self.began = path, truth, began
        self.wrongs, self.counts = collections.defaultdict(list), collections.Counter()

    def wrong(self, kind, *details):
        self.wrongs[kind].append((round(self.time - self.began, 3), f"line {self.line}", *details))

    def run(self):
        for line, (kind, when, *fields) in enumerate(read_log(self.path), 1):
            self.line, self.time = line, when
            self.counts[kind] += 1
            if method := getattr(self, f"on_{kind.lower()}", None):
                method(*fields)
        self.finish()
        print(self.path.name, dict(self.counts))
        for kind, cases in self.wrongs.items():
            print(f"   WRONG {kind}, {len(cases)} times, first {cases[0]}")
        need(self.wrongs or self.counts["message"] + self.counts["update"], f"{self.path.name} got nothing")
        return set(self.wrongs)


def inflict(rig, publisher, faults, folder, began):
    dice, log = random.Random(SEED), open_log(folder / "faults")
    lives, born, processes, cures = collections.Counter(), {}, {}, {}

    def start(name):
        lives[name] += 1
        born[name], processes[name] = now(), rig.role(name, publisher, name, lives[name], str(folder))

    start("a")
    start("b")
    due, end = now() + 2, began + DURATION
    while now() < end or cures:
        time.sleep(0.02)
        for victim, (when, cure) in [*cures.items()]:
            if now() > min(when, end):
                cure()
                del cures[victim]
                log("cured", now() - began, victim)
        if CONTROL or not due <= now() <= end:
            continue
        due = now() + dice.uniform(0.3, 3)
        fault, name, length = dice.choice(faults), dice.choice("ab"), dice.choice([0, 0.3, 1, 2, 4, 6])
        if fault == "cut-desk":
            name = dice.choice(DESK_HOSTS)
        if fault in ("hang", "gone"):
            name = "b"
        if fault.startswith("cut"):
            if f"link of {name}" in cures:
                continue
            rig.cut(name)
            cures[f"link of {name}"] = now() + length, functools.partial(rig.mend, name)
        elif name in cures or now() - born[name] < 1:
            continue
        elif fault == "kill":
            processes[name].kill()
            open_log(folder / f"pub-{name}-{lives[name]}")("end", now())
            cures[name] = now() + length / 2, functools.partial(start, name)
        elif fault == "close":
            processes[name].tell("c")
            cures[name] = now() + length / 2, functools.partial(start, name)
        elif fault == "pause":
            processes[name].popen.send_signal(signal.SIGSTOP)
            cures[name] = now() + length / 2, functools.partial(processes[name].popen.send_signal, signal.SIGCONT)
        else:
            processes[name].tell(fault[0])
            cures[name] = now() + 3.1, lambda: None
        log(fault, now() - began, name)
    return processes.values()


def play(rig, *, publisher, desk, kinds, java, faults, truth, judge):
    folder = Path(os.environ.get("KEEP", rig.folder / "logs"))
    folder.mkdir()
    rig.env |= {f"LINESIDE_{name[2:]}": value for name, value in os.environ.items() if name.startswith("X_")}
    java = rig.java("Desk", java)
    for host in ("a", "b", *DESK_HOSTS):
        rig.on(host)
    rules = (
        "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
        f"add rule ip t c meta l4proto udp numgen random mod 100 < {os.environ.get('LOSS', '2')} drop"
    )
    for host in () if CONTROL else DESK_HOSTS:
        rig.run(*rig.on(host), "nft", rules)
    began = now()
    desks = [rig.start("d1", *java, folder / "desk-java", DURATION, SEED)]
    for host in DESK_HOSTS:
        desks += [rig.role(host, desk, f"{kind}{index}{host}", kind, str(folder)) for index, kind in enumerate(kinds)]
    publishers = inflict(rig, publisher, os.environ.get("FAULTS", ",".join(faults)).split(","), folder, began)
    for process in desks:
        process.expect("done")
    for process in publishers:
        process.kill()
    known = truth(folder)
    wrongs = set().union(*(judge(path, known, began).run() for path in sorted(folder.glob("desk-*"))))
    return verdict(f"nothing wrong on seed {SEED}", sorted(wrongs), wrongs)
