#!/usr/bin/env python3
"""A feed needs 40% of its host's link, and one TCP upload from that host fills the link's queue. The publisher sends one
short flight for each pass through that queue, so every desk falls further and further behind. The control has no upload.
MBIT is the link's speed, QUEUE_MS its queue, and SHARE what the feed needs."""

import os
import socket
import time

from rig import CONTROL, hear, main, need, say, verdict

MBIT, QUEUE_MS = int(os.environ.get("MBIT", "10")), int(os.environ.get("QUEUE_MS", "200"))
SIZE, SECONDS, PORT = 1000, 12, 9000
RATE = MBIT * 1e6 / 8 * float(os.environ.get("SHARE", "0.4")) / SIZE


def feed():
    import lineside

    publisher, began = lineside.Publisher("signals"), time.monotonic()
    for number in range(int(RATE * (SECONDS + 2))):
        publisher.publish(f"signal.{number % 20}", bytes(SIZE))
        if (early := began + number / RATE - time.monotonic()) > 0:
            time.sleep(early)
    hear()


def desk():
    import lineside

    subscriber, ages = lineside.Subscriber("signal.*"), []
    say("ready")
    next(it for it in subscriber if isinstance(it, lineside.Message))
    say("flowing")
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        ages += [it.age.total_seconds() for it in subscriber.poll(0.1) if isinstance(it, lineside.Message)]
    say("done", oldest=max(ages, default=0), count=len(ages))


def server():
    listener = socket.create_server(("", PORT))
    say("ready")
    connection = listener.accept()[0]
    say("connected")
    while connection.recv(1 << 20):
        pass


def upload():
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    connection.connect(("10.9.0.2", PORT))
    while True:
        connection.sendall(bytes(1 << 16))


def scene(rig):
    shaper = f"tc qdisc add dev eth0 root tbf rate {MBIT}mbit burst {MBIT * 400} latency {QUEUE_MS}ms"
    rig.run(*rig.on("feed"), *shaper.split())
    receiver, reader = rig.role("desk", server), rig.role("desk", desk)
    receiver.expect("ready")
    reader.expect("ready")
    rig.role("feed", feed)
    reader.expect("flowing")
    if not CONTROL:
        rig.role("feed", upload)
        receiver.expect("connected")
    got = reader.expect("done")
    need(got["count"], "no message came")
    came = f"{got['count']} of about {RATE * SECONDS:.0f} messages, the oldest {got['oldest']:.2f} s old"
    return verdict("no message a second old", came, got["oldest"] >= 1)


if __name__ == "__main__":
    main(scene)
