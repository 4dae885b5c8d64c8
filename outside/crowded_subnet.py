#!/usr/bin/env python3
"""A publisher on a stock kernel, among more hosts than its neighbour table holds: its multicast must go on.

    sudo HOSTS=1100 outside/crowded_subnet.py target/release ~/.cache/lineside/router

The table belongs to a whole machine, so the publisher runs in QEMU, on the image that `make test-networks` builds.
The crowd is made-up hosts that speak ARP as Linux does, and knock every 4 s. All start within SPREAD seconds.
One real desk starts before them, and one after. It gives 0 if the bus behaved, 1 if it did not, and 2 if it could not run.
"""

import heapq
import os
import random
import select
import socket
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from finds.tools.lib.rig import LINESIDE, Host, Process, main, only, path, payloads, sh, start, wait_for

HOSTS, SPREAD = int(os.environ.get("HOSTS", "1100")), float(os.environ.get("SPREAD", "4"))
SECONDS, LATECOMER_AT = 60, 30
LONGEST_OUTAGE = 7  # The crowd's own ARP requests hold the table for 5 s.
FEED, FEED_CARD, EVERYONE = socket.inet_aton("10.77.0.200"), bytes.fromhex("020100000001"), b"\xff" * 6
ARP, IP = b"\x08\x06", b"\x08\x00"


def real_knock() -> bytes:
    with socket.socket(type=socket.SOCK_DGRAM) as door:
        door.bind(("127.0.0.1", 13456))
        desk = start("sub", "x", "--peers", "127.0.0.1")
        knock = door.recv(2000)
    desk.kill()
    return knock


def start_publisher(image: Path) -> None:
    extra = path("extra")
    sh(f"mkdir -p {extra}/bin {extra}/lib && strip -o {extra}/bin/lineside {LINESIDE}")
    sh(f"ldd {LINESIDE} | awk '$2 == \"=>\" {{ print $3 }}' | xargs cp -t {extra}/lib")
    sh(f"cd {extra} && (cat {image}/initramfs; find . | cpio -o -H newc --quiet) >{path('initramfs')}")
    sh("ip tuntap add tap0 mode tap && ip link set tap0 up master br0")
    options = "-accel tcg -smp 2 -m 512 -nodefaults -no-reboot -display none -serial stdio"
    card = f"-netdev tap,id=n,ifname=tap0,script=no -device virtio-net-pci,netdev=n,mac={FEED_CARD.hex(':')},romfile="
    files = ["-kernel", image / "kernel", "-initrd", path("initramfs")]
    kernel = ["-append", "console=ttyS0 loglevel=0 panic=-1 mitigations=off ipv6.disable=1 tsc=reliable"]
    machine = Process(["qemu-system-x86_64", *options.split(), *card.split(), *files, *kernel])
    wait_for(lambda: "status 0" in machine.out.read_text(), "the machine", within=30)
    machine.write("ip address add 10.77.0.200/16 dev eth0; ip link set eth0 up\n")
    machine.write("lineside pub news x --rate 20 --count 100000 --interface eth0\n")


class Crowd:
    def __init__(self) -> None:
        sh("ip link add crowd up master br0 type veth peer name wire && ip link set wire up")
        self.wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        self.wire.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
        self.wire.bind(("wire", 0))
        self.knock, self.dice = real_knock(), random.Random(1)
        self.resolved_until = {bytes([10, 77, 1 + it // 250, 1 + it % 250]): 0.0 for it in range(HOSTS)}
        self.due = sorted((self.dice.uniform(0, SPREAD), host) for host in self.resolved_until)
        self.answered_at: dict[bytes, float] = {}
        self.multicast_at, self.longest_outage = 0.0, 0.0

    def send(self, host: bytes, to: bytes, kind: bytes, body: bytes) -> None:
        self.wire.send(to + b"\x02\x00" + host + kind + body)

    def send_arp(self, host: bytes, operation: int, to: bytes) -> None:
        header = struct.pack("!HHBBH", 1, 0x800, 6, 4, operation)
        self.send(host, to, ARP, header + b"\x02\x00" + host + host + FEED_CARD + FEED)

    def send_knock(self, host: bytes) -> None:
        datagram = struct.pack("!4H", 40000, 13456, 8 + len(self.knock), 0) + self.knock
        words = [0x4500, 20 + len(datagram), 0, 0, 0x4011, 0, *struct.unpack("!4H", host + FEED)]
        words[5] = -sum(words) % 0xFFFF
        self.send(host, FEED_CARD, IP, struct.pack("!10H", *words) + datagram)

    def step(self, now: float) -> None:
        while self.due[0][0] <= now:
            host = self.due[0][1]
            if now < self.resolved_until[host]:
                self.send_knock(host)
            else:
                self.send_arp(host, 1, EVERYONE)
            heapq.heapreplace(self.due, (now + (4 if now < self.resolved_until[host] else 1), host))
        if select.select([self.wire], [], [], 0.002)[0]:
            self.hear(now, self.wire.recv(2000))

    def hear(self, now: float, frame: bytes) -> None:
        if frame[12:14] == ARP and (host := frame[38:42]) in self.resolved_until:
            if frame[21] == 1:
                self.send_arp(host, 2, FEED_CARD)
            else:
                self.resolved_until[host] = now + self.dice.uniform(20, 50)
                self.send_knock(host)
        elif frame[12:14] == IP and frame[26:30] == FEED and frame[23] == socket.IPPROTO_UDP:
            is_multicast = frame[0] & 1
            self.answered_at[frame[43:47] if is_multicast and frame[42:43] == b"R" else frame[30:34]] = now
            if is_multicast:
                self.longest_outage, self.multicast_at = max(self.longest_outage, now - self.multicast_at), now


def scene() -> bool:
    first, last = Host(), Host()
    desks = [start("sub", "news", "--json", host=first)]
    start_publisher(Path(sys.argv[2]).resolve())
    wait_for(lambda: payloads(desks[0].events()), "the first message", within=15)
    crowd, began = Crowd(), time.monotonic()
    while (now := time.monotonic() - began) < SECONDS:
        crowd.step(now)
        if now > LATECOMER_AT and len(desks) == 1:
            desks.append(start("sub", "news", "--json", host=last))
    outage = max(crowd.longest_outage, now - crowd.multicast_at)
    unanswered = sum(crowd.answered_at.get(host, 0) < now - 15 for host in crowd.resolved_until)
    came, losses = [len(payloads(it.events())) for it in desks], sum(len(only(it.events(), "loss")) for it in desks)
    print(f"multicast stopped for {outage:.1f} s, and {unanswered} of {HOSTS} hosts are unanswered")
    print(f"the desks had {came} messages and {losses} losses")
    return outage < LONGEST_OUTAGE and unanswered == losses == 0 and all(came)


main(scene)
