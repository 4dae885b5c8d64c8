"""More for rig.py: hosts behind lines with delay, jitter and loss (line.c), and clients that only count (tally.c)."""

import functools
import os
import subprocess
import sys
import time

from rig import HERE, Host, Node, need, now, sh, work


@functools.cache
def program(name):
    binaries, include = map(os.path.abspath, sys.argv[1:3])
    library = [f"-I{include}", f"-L{binaries}", "-llineside", f"-Wl,-rpath,{binaries}"]
    subprocess.run(["cc", "-O2", "-w", f"{HERE}/{name}.c", "-o", work(name), *library], check=True)
    return work(name)


class Line:
    """Takes the place of a host's cable to one LAN."""

    # A line ends with its standard input, so none may be collected.
    all = ()

    def __init__(self, host, lan=0, **settings):
        Line.all += (self,)
        port = f"{host.name}-{lan}"
        sh(f"ip link del {port}")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        self.process = subprocess.Popen([program("line"), port, "far"], **pipes)
        need(self.process.stdout.readline(), "there are no tap devices")
        sh(f"ip link set {port} txqueuelen 20000 master lan{lan} up; ip link set far netns {host.holder.pid}")
        host.sh(f"ip link set far name eth{lan}; ip link set eth{lan} txqueuelen 20000 up")
        host.sh(f"ip addr add {host.addresses[lan]}/24 dev eth{lan}; ip route replace default dev eth0")
        self.set(**settings)

    def set(self, delay=0, jitter=0, reorders=0, loss=0, megabits=0, queue=50):
        self.process.stdin.write(f"{delay} {jitter} {reorders} {loss} {megabits} {queue}".ljust(100).encode())


def without_multicast(host: Host, publishers):
    """Returns the settings that a desk there needs."""
    host.sh(
        "nft 'add table ip m; add chain ip m i { type filter hook prerouting priority -310; }; "
        "add rule ip m i ip daddr 224.0.0.0/4 drop'"
    )
    return {"peers": ",".join(address for it in publishers for address in it.addresses)}


class Tally(Node):
    origin = None

    def __init__(self, host, *arguments, **settings):
        Node.count += 1
        self.host, self.id = host, f"{arguments[0]}{Node.count}"
        self.log = work(self.id + ".log")
        self.process = subprocess.Popen(
            host.enter + [program("tally"), *map(str, arguments)],
            stdout=open(self.log, "w"),
            stderr=open(work(self.id + ".err"), "w"),
            env=os.environ | {f"LINESIDE_{k.upper()}": str(v) for k, v in settings.items()},
        )

    def totals(self):
        """The messages that were delivered, too old and lost."""
        return tuple(map(int, self.lines("got")[-1][2:5]))

    def worst_ms(self, first=0, last=1e9):
        return max((int(it[5]) for it in self.lines("got") if first <= float(it[0]) < last), default=0)


def pin(process: subprocess.Popen, cores: list[int], nice: int = 0) -> None:
    for thread in map(int, os.listdir(f"/proc/{process.pid}/task")):
        os.sched_setaffinity(thread, cores)
        os.setpriority(os.PRIO_PROCESS, thread, nice)


def begin_in(seconds):
    program("tally")
    Tally.origin = now() + int(seconds * 1e6)


def sleep_until(second):
    time.sleep(max(0, second - (now() - Tally.origin) / 1e6))


def feed(host, name, rate, seconds, member="-", topics=10, tick=1, size=0, **settings):
    return Tally(host, "pub", name, member, topics, rate, Tally.origin, seconds, tick, size, **settings)


def desk(host, *patterns, max_age=0, **settings):
    return Tally(host, "sub", Tally.origin, max_age, *(patterns or ">"), **settings)
