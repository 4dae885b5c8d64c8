"""Hosts on one or two private LANs, and faults for them. All of it lives in namespaces that end with the script."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable

HERE = os.path.dirname(os.path.abspath(__file__))
RELEASE, INCLUDE = map(os.path.abspath, sys.argv[1:3])
CONTROL = os.environ.get("CONTROL") == "1"
os.environ["PATH"] = f"{RELEASE}:{os.environ['PATH']}:/usr/sbin:/sbin"


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def sh(command: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


def main(scene: Callable[[], list[str]], limit: int = 150) -> None:
    """Runs scene() in an empty folder. It returns what went wrong. Exits with 0 if nothing did, 1 if so, and 2 if it failed."""
    if "BED" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="lineside-layers-") as folder:
            clean = {k: v for k, v in os.environ.items() if not k.startswith("LINESIDE_")}
            clean |= {"BED": folder, "LINESIDE_CONFIG": "/dev/null", "PYTHONPATH": f"{folder}:{HERE}"}
            inner = f"timeout -s KILL {limit} unshare -nmpf --kill-child --mount-proc".split()
            code = subprocess.run([*inner, sys.executable, "-Bu", *sys.argv], env=clean).returncode
        sys.exit({0: 0, 41: 1}.get(code, 2))
    code = 2
    try:
        sh("mount -t tmpfs tmpfs $BED; ip link set lo up")
        sh("sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.ipv6.conf.default.disable_ipv6=1")
        os.chdir(os.environ["BED"])
        wrong = scene()
        print(*(f"BUG: {it}" for it in wrong), "the bug showed" if wrong else "the bus behaved", sep="\n")
        code = 41 if wrong else 0
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
    if keep := os.environ.get("KEEP"):
        sh(f"mkdir -p {keep}; cp -r --sparse=always . {keep}")
    os._exit(code)


def install_python() -> None:
    """Lets the hosts' programs import the build's Python library."""
    shutil.copytree(f"{INCLUDE}/../../../bindings/python/python/lineside", "lineside")
    os.symlink(f"{RELEASE}/liblineside_python.so", "lineside/_native.abi3.so")


class Net:
    """`offloads` is `off`; `card`, where the wire carries single packets and receivers join them; or `whole`, where it carries trains."""

    def __init__(self, features: str = "", loss: float = 0, offloads: str = "off") -> None:
        self.lans, self.offloads, self.hosts = 1 + ("lans" in features), offloads, 0
        self.settings = {"interfaces": "eth0,eth1"} if self.lans > 1 else {}
        if "key" in features:
            sh("lineside keygen key > /dev/null 2>&1")
            self.settings["key_file"] = os.path.abspath("key")
        for i in range(self.lans):
            sh(
                f"ip link add lan{i} up type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_query_response_interval 100"
            )
            sh(f"ip link set lan{i} type bridge mcast_querier 1")
        sets = "".join(f"set {it} {{ type ifname; }};" for it in ("deaf", "mute", "nomc", "lossy"))
        rules = f"""table bridge t {{ {sets} chain f {{ type filter hook forward priority 0
            iifname @mute drop; oifname @deaf drop; oifname @nomc ip daddr 224.0.0.0/4 ip protocol udp drop
            oifname @lossy ip protocol {{ udp, tcp }} numgen random mod 100 < 20 drop
            ip protocol {{ udp, tcp }} numgen random mod 1000 < {int(loss * 10)} drop; }}\n}}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Host:
    def __init__(self, net: Net, **settings: object) -> None:
        net.hosts += 1
        self.net, self.number, self.settings = net, net.hosts, settings
        self.addresses = [f"10.77.{i}.{self.number}" for i in range(net.lans)]
        self.ports = [f"h{self.number}-{i}" for i in range(net.lans)]
        holder = subprocess.Popen(["unshare", "-n", "sleep", "900"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        self.enter = ("nsenter", "-n", "-t", str(holder.pid))
        for i, port in enumerate(self.ports):
            sh(f"ip link add name {port} up master lan{i} type veth peer name eth{i} netns {holder.pid}")
            segments = "" if net.offloads == "whole" else "gso_max_segs 1"
            sh(f"ip addr add {self.addresses[i]}/24 dev eth{i}; ip link set eth{i} {segments} up", self.enter)
            if net.offloads == "card":
                sh(f"ethtool -K {port} tso off gso off tx-udp-segmentation off > /dev/null")
                sh(
                    f"ethtool -K eth{i} gro on; mount -t sysfs x /sys; echo 100000 > /sys/class/net/eth{i}/gro_flush_timeout",
                    (*self.enter, "unshare", "-m"),
                )
        sh("ip link set lo up; ip route add default dev eth0", self.enter)

    def use_peers(self, *hosts: "Host") -> "Host":
        self.settings["peers"] = ",".join(address for it in hosts for address in it.addresses)
        self.harm("nomc", True)
        return self

    def harm(self, kind: str, on: bool) -> None:
        """`cut`, `deaf`, `mute`, `lossy`, `nomc`, or `lan0`, which cuts only that LAN."""
        ports = ", ".join(self.ports[:1] if kind == "lan0" else self.ports)
        sets = ("deaf", "mute") if kind in ("cut", "lan0") else (kind,)
        sh("nft '" + ";".join(f"{'add' if on else 'delete'} element bridge t {it} {{ {ports} }}" for it in sets) + "'")

    def spawn(self, *command: object, **options: object) -> subprocess.Popen:
        settings = {f"LINESIDE_{k.upper()}": str(v) for k, v in (self.net.settings | self.settings).items()}
        return subprocess.Popen([*self.enter, *map(str, command)], env=os.environ | settings, **options)


def play(agenda: list[tuple[float, Callable[[], object]]]) -> None:
    """Does each thing at its time, in seconds from now."""
    began = now()
    for at, action in sorted(agenda, key=lambda it: it[0]):
        time.sleep(max(0, began + at - now()))
        action()
