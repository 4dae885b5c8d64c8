"""meddle.py PORT OTHER FROM UNTIL: runs at the switch, and sends PORT some of its frames twice, and some again long after.
It also sends it some of OTHER's multicast a little late, so that what PORT lost comes out of order."""

import random
import select
import socket
import sys
import time

KEPT, LONGEST_DELAY = 20_000, 40_000_000


def now() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def tap(port: str) -> socket.socket:
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    wire.bind((port, 3))
    return wire


start, until = map(int, sys.argv[3:])
time.sleep(max(0, start - now()) / 1e9)
own, other = tap(sys.argv[1]), tap(sys.argv[2])
kept: list[bytes] = []
held: list[tuple[int, bytes]] = []
while now() < until:
    for wire in select.select([own, other], [], [], 0.1)[0]:
        frame, (_, kind, direction, *_) = wire.recvfrom(2000)
        if kind != 0x800 or direction != socket.PACKET_OUTGOING or frame[23] != socket.IPPROTO_UDP:
            continue
        frame, dice = frame[:40] + bytes(2) + frame[42:], random.randrange(100)  # with no checksum
        if wire is other:
            held += [(now(), frame)] * (dice < 30 and frame[0] & 1)
        elif dice < 3:
            own.send(frame)
        elif dice < 6 and kept:
            own.send(random.choice(kept))
        elif dice < 11 and len(kept) < KEPT:
            kept.append(frame)
        elif dice < 22:
            for since, late in held:
                if now() - since <= LONGEST_DELAY:
                    own.send(late)
            held.clear()
sys.exit(not kept)
