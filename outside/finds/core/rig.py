"""A private network of hosts, and clients (node.c) that record what they do. All of it ends with the script."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))
CAUSES = "none Expired PublisherGone NoPublisher OtherKey Overtaken inbound outbound lag NoMember Refused TooOld Retired Unsubscribed Overdue".split()
os.environ["PATH"] += ":/usr/sbin:/sbin"
CONTROL = os.environ.get("CONTROL") == "1"


class NoTrigger(Exception):
    pass


def need(condition, what):
    if not condition:
        raise NoTrigger(what)


def now():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def sh(command):
    subprocess.run(["sh", "-ec", command], check=True)


def work(*path):
    return os.path.join(os.environ["BED"], *path)


def main(scene, limit=110):
    """Runs scene() in namespaces of its own. It returns what went wrong, as a list."""
    if "BED" not in os.environ:
        code, folder = 2, None
        try:
            binaries, include = map(os.path.abspath, sys.argv[1:3])
            folder = os.environ.get("KEEP") or tempfile.mkdtemp(prefix="lineside-record-")
            os.makedirs(folder, exist_ok=True)
            subprocess.run(
                [
                    "cc",
                    "-O2",
                    "-w",
                    f"{HERE}/node.c",
                    "-o",
                    f"{folder}/node",
                    f"-I{include}",
                    f"-L{binaries}",
                    "-llineside",
                    f"-Wl,-rpath,{binaries}",
                ],
                check=True,
            )
            clean = {k: v for k, v in os.environ.items() if not k.startswith("LINESIDE_")}
            inner = [
                "timeout",
                "-s",
                "KILL",
                str(limit),
                "unshare",
                "-nmpf",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-Bu",
                *sys.argv,
            ]
            code = {0: 0, 41: 1}.get(subprocess.run(inner, env=clean | {"BED": os.path.abspath(folder)}).returncode, 2)
        except (OSError, ValueError, subprocess.SubprocessError):
            traceback.print_exc()
        if folder and not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    try:
        sh("mount -t tmpfs tmpfs /dev/shm; ip link set lo up")
        wrong = scene()
        for line in wrong:
            print("BUG:", line)
        print("the bug showed" if wrong else "the bus behaved")
        code = 41 if wrong else 0
    except NoTrigger as why:
        print("could not run:", why)
        code = 2
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)


def lan(number=0, options="mcast_snooping 0"):
    sh(f"ip link add name lan{number} type bridge {options}; ip link set lan{number} up")


class Host:
    count = 0

    def __init__(self, lans=1):
        Host.count += 1
        self.name, self.lans = f"h{Host.count}", range(lans)
        self.addresses = [f"10.77.{i}.{Host.count}" for i in self.lans]
        self.holder = subprocess.Popen(["unshare", "-n", "sleep", "900"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        self.enter = ["nsenter", "-n", "-t", str(self.holder.pid)]
        for i in self.lans:
            sh(
                f"ip link add name {self.name}-{i} type veth peer name eth{i} netns {self.holder.pid}; ip link set {self.name}-{i} master lan{i} up"
            )
            self.sh(f"ip addr add {self.addresses[i]}/24 dev eth{i}; ip link set eth{i} gso_max_segs 1 up")
        self.sh("ip link set lo up; ip route add default dev eth0")

    def sh(self, command):
        subprocess.run(self.enter + ["sh", "-ec", command], check=True)

    def lose(self, per_thousand):
        self.sh(
            "nft 'add table ip l; add chain ip l i { type filter hook prerouting priority -300; }; flush chain ip l i; "
            f"add rule ip l i iifname != lo ip protocol udp numgen random mod 1000 < {per_thousand} drop'"
        )

    def cut(self, how="both"):
        """Drops frames in the switch, so the host sees no change of link. `how` is both, in, out, multicast, lan0, lan1 or None."""
        port = f'"{self.name}-{how[3] if how and how.startswith("lan") else "*"}"'
        rules = {
            None: [],
            "in": [f"oifname {port}"],
            "out": [f"iifname {port}"],
            "multicast": [f"oifname {port} ip daddr 224.0.0.0/4"],
        }
        rules = rules.get(how, [f"oifname {port}", f"iifname {port}"])
        chain = f"bridge cuts {self.name}"
        text = (
            f"add table bridge cuts; add chain {chain} {{ type filter hook forward priority 0; }}; flush chain {chain}"
        )
        subprocess.run(["nft", text + "".join(f"; add rule {chain} {it} drop" for it in rules)], check=True)

    def mend(self):
        self.cut(None)


def lines(path):
    """The whole lines of a record, as lists of words."""
    with open(path, "rb") as file:
        rest = b""
        while block := file.read(1 << 20):
            block, ended, _ = block.partition(b"\0")
            text, _, rest = (rest + block).rpartition(b"\n")
            for line in text.decode().splitlines():
                yield line.split()
            if ended:
                return


class Node:
    count = 0
    # A client ends with its standard input, so none may be collected.
    all = ()

    def __init__(self, host, *arguments, wait=True, **settings):
        Node.count += 1
        Node.all += (self,)
        self.host, self.id = host, f"{arguments[0]}{Node.count}"
        self.log = work(self.id + ".log")
        open(self.log, "w").close()
        environment = os.environ | {f"LINESIDE_{k.upper()}": str(v) for k, v in settings.items()}
        self.process = subprocess.Popen(
            host.enter + [work("node"), self.log, *map(str, arguments)],
            stdin=subprocess.PIPE,
            bufsize=0,
            stderr=open(work(self.id + ".err"), "w"),
            env=environment,
        )
        if wait:
            self.wait_for(lambda it: it[1] == "open", 5, "a client did not open")

    def __call__(self, *commands):
        self.process.stdin.write("".join(it + "\n" for it in commands).encode())
        return self

    def lines(self, *kinds):
        return [it for it in lines(self.log) if not kinds or it[1] in kinds]

    def wait_for(self, test, seconds, otherwise=None):
        until = time.monotonic() + seconds
        while not any(map(test, lines(self.log))):
            if time.monotonic() > until:
                need(not otherwise, otherwise)
                return False
            time.sleep(0.02)
        return True

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)


def member(host, name, feed="feed", within=500, run=1, **settings):
    return Node(host, "pub", feed, name, within, 0, run, **settings)


def ranges(numbers):
    runs = []
    for n in numbers:
        if runs and runs[-1][1] + 1 == n:
            runs[-1][1] = n
        else:
            runs.append([n, n])
    return (
        ", ".join(f"{a}-{b}" if a < b else str(a) for a, b in runs[:12]) + (", ..." if len(runs) > 12 else "") or "none"
    )


def account(desk, topic):
    """Prints and returns the numbers that a subscriber was given, and its loss notices as (first, last or None, cause)."""
    got = [int(it[7]) for it in desk.lines("M") if it[5] == topic]
    losses = [
        (int(it[6]), None if it[7] == "-1" else int(it[7]), CAUSES[int(it[8])])
        for it in desk.lines("Loss")
        if it[4] == topic
    ]
    print(f"{topic}: delivered {ranges(got)}; loss notices {losses or 'none'}")
    return got, losses


def is_named(n, losses):
    return any(first <= n and (last is None or n <= last) for first, last, _ in losses)


def allow_all_but(*patterns):
    """Writes a list of who may publish what, in which nobody may publish these, and returns its path."""
    return write_list(", ".join(f'{{ pattern = "{it}", names = [] }}' for it in patterns))


def write_list(rules=""):
    with open(work("list.new"), "w") as file:
        file.write(f"rules = [{rules}]\n")
    os.rename(work("list.new"), work("list.toml"))
    return work("list.toml")
