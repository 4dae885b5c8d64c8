"""Floods a few desks, which check every byte, number and age, while they stall, are paused and are cut off.

python3 lib/flood.py RELEASE_DIR INCLUDE_DIR SEED [OPTION=VALUE...]"""

import dataclasses
import random
import signal
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from net import HERE, INCLUDE, RELEASE, Host, Net, main, play, sh


@dataclasses.dataclass
class Options:
    net: str = ""  # Any of key, lans, peers and members, with commas between.
    offloads: str = "card"
    loss: float = 1.0
    sizes: str = "mixed,small"  # Of each of two publishers: tiny, small, edge, large or mixed.
    megabytes: float = 8  # A second, from each.
    seconds: int = 8
    faults: int = 1
    stall: int = 600  # The milliseconds for which the slow desks hold an event.
    held: str = "64MiB"  # The `held_bytes` of the slow desks.


draw = random.Random(int(sys.argv[3]))
the = Options(**{k: type(getattr(Options, k))(v) for k, v in (it.split("=") for it in sys.argv[4:])})


def watch_memory(processes: dict[str, subprocess.Popen], peaks: dict[str, int]) -> None:
    while True:
        for name, it in processes.items():
            try:
                line = next(line for line in open(f"/proc/{it.pid}/status") if line.startswith("RssAnon"))
                peaks[name] = max(peaks.get(name, 0), int(line.split()[1]) >> 10)
            except (OSError, StopIteration):
                pass
        time.sleep(0.1)


def scene() -> list[str]:
    sh(f"cc -O2 -w {HERE}/flood.c -o flood -I{INCLUDE} -L{RELEASE} -llineside -Wl,-rpath,{RELEASE}")
    net, has_members = Net(the.net, the.loss, the.offloads), "members" in the.net
    sources = [Host(net) for _ in range(2 + has_members)]
    plans = {
        "healthy": (Host(net), "each", 0, 0),
        "slow": (Host(net, held_bytes=the.held), draw.choice(["each", "array"]), the.stall, 0),
        "max_age": (Host(net), draw.choice(["each", "array", "next"]), 150, 100),
        "faulty": (Host(net), draw.choice(["each", "array", "next"]), 0, 0),
    }
    if "peers" in the.net:
        plans["faulty"][0].use_peers(*sources)
    time.sleep(1.2)
    desks = {
        name: host.spawn("./flood", "sub", way, 2, stall, age, the.seconds + 25, stdout=subprocess.PIPE, text=True)
        for name, (host, way, stall, age) in plans.items()
    }
    for it in desks.values():
        it.stdout.readline()
    sizes, peaks = the.sizes.split(","), {}
    roles = [(0, []), (1, ["a"]), (1, ["b"])] if has_members else [(0, []), (1, [])]
    publishers = [
        host.spawn("./flood", "pub", index, sizes[index], the.megabytes * 1e6, the.seconds, *member)
        for host, (index, member) in zip(sources, roles, strict=True)
    ]
    threading.Thread(target=watch_memory, args=(desks, peaks), daemon=True).start()
    agenda, story = [], []
    for host, process in [(plans["faulty"][0], desks["faulty"]), (sources[1], publishers[1])] * the.faults:
        t = 1.0
        while (t := t + draw.uniform(0.3, 2)) < the.seconds - 1:
            kind = draw.choice(["pause", "pause", "cut", "deaf", "mute", "lossy"] + ["lan0"] * (net.lans > 1))
            length = draw.choice([0.05, 0.3, 1.2])
            for at, on in [(t, True), (t + length, False)]:
                stop = lambda on=on, it=process: it.send_signal(signal.SIGSTOP if on else signal.SIGCONT)
                agenda.append((at, stop if kind == "pause" else lambda a=(kind, on), it=host: it.harm(*a)))
            story.append(f"h{host.number} {kind} {t:.1f}+{length}")
            t += length
    if has_members and the.faults:
        agenda.append((the.seconds - 0.9, publishers[1].kill))
    play(agenda)
    print("; ".join(story))
    wrong = []
    for name, it in desks.items():
        *lines, last = it.communicate()[0].splitlines() or [""]
        print(f"{name} ({plans[name][1]}): {last} MiB {peaks.get(name)}", *lines, sep="\n  ")
        wrong += [f"{name}: {line}" for line in lines if line.startswith("wrong")]
        wrong += [f"{name} exited with {it.returncode}"] * bool(it.returncode)
        wrong += [f"{name} lost messages"] * (" lost 0 " not in last and name != "slow")
    stat = plans["healthy"][0].spawn("cat", "/proc/net/snmp", "/proc/net/dev", stdout=subprocess.PIPE, text=True)
    lines = stat.communicate()[0].splitlines()
    reads = [it.split()[1] for it in lines if it.startswith("Udp:")][1]
    print(f"the healthy desk read {sum(int(it.split()[2]) for it in lines if 'eth' in it)} packets in {reads} pieces")
    return wrong + [f"a publisher exited with {it.returncode}" for it in publishers if (it.poll() or 0) not in (0, -9)]


main(scene)
