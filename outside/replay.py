"""replay.py FROM UNTIL AT LEAST: records every UDP frame that this host sends, and fails if there are under LEAST.
From AT it sends them all again at the same pace. Times are as in the records."""

import socket
import sys
import time


def now():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


start, until, at, least = map(int, sys.argv[1:])
wire, tape = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), []
wire.bind(("eth0", 3))
wire.settimeout(0.1)
while now() < until:
    try:
        frame, (_, kind, direction, *_) = wire.recvfrom(2000)
    except TimeoutError:
        continue
    if now() > start and kind == 0x800 and direction == socket.PACKET_OUTGOING and frame[23] == socket.IPPROTO_UDP:
        tape.append((now(), frame[:40] + bytes(2) + frame[42:]))  # with no checksum
for t, frame in tape:
    time.sleep(max(0, at + t - tape[0][0] - now()) / 1e9)
    wire.send(frame)
sys.exit(len(tape) < least)
