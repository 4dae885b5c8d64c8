"""A server or a caller for calls.py. Each appends a line of JSON to `log` for all that it does.

request_node.py serve NAME [MEMBER]
request_node.py call SEED"""

import hashlib
import itertools
import json
import os
import random
import select
import signal
import sys
import threading
import time

import lineside

LOG = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def note(**fields: object) -> None:
    os.write(LOG, json.dumps(fields).encode() + b"\n")


def body(label: bytes) -> bytes:
    """Most are short, and some are as long as is allowed."""
    roll = int.from_bytes(hashlib.sha1(label).digest()[:4])
    size = [65536, roll % 65536, 1000 + roll % 400][roll % 60] if roll % 60 < 3 else 40 + roll % 200
    return (label + b" " + hashlib.shake_128(label).digest(size))[:size]


def serve(name: str, member: str | None = None) -> None:
    extra = dict(member=member, run=1, alive_within=0.5) if member else {}
    publisher, draw, ending = lineside.Publisher(name, close_linger="100ms", **extra), random.Random(1), []
    signal.signal(signal.SIGTERM, lambda *_: ending.append(1))
    if member:
        publisher.resume_after(0)
    server = publisher.serve(f"{name}.>")
    note(what="open", name=name, t=now())
    while not ending:
        if member:
            publisher.alive()
        select.select([server], [], [], 0.05)
        before = now()
        if request := server.receive(0):
            label = request.payload.partition(b" ")[0]
            whole = request.payload == body(label) and request.topic == f"{name}.x"
            note(what="take", id=label.decode(), t=before, epoch=int(publisher.epoch), whole=whole, member=member)
            if draw.random() < 0.003:
                time.sleep(0.06)
            request.reply(body(b"re" + label))
    publisher.close()


def call(seed: str) -> None:
    caller = lineside.Caller()

    def work(thread: int) -> None:
        draw = random.Random(f"{seed}.{thread}")
        for n in itertools.count():
            label, name = f"{seed}.{thread}.{n}", draw.choice(["solo", "feed"])
            timeout, payload = draw.choice([0.002, 0.02, 0.1, 0.5, 1, 2, 2, 13]), body(label.encode())
            note(what="call", id=label, name=name, t=now(), timeout=timeout, caller=seed)
            match caller.request(f"{name}.x", payload, timeout):
                case lineside.Reply(reply, _, epoch):
                    answer = dict(answer="reply", epoch=int(epoch), whole=reply == body(b"re" + label.encode()))
                case lineside.NotDelivered(reason):
                    answer = dict(answer=reason)
                case _:
                    answer = dict(answer="unknown")
            note(what="answer", id=label, t=now(), **answer)
            time.sleep(draw.choice([0, 0, 0, 0.01, 0.02, 0.15]))

    for thread in range(8):
        threading.Thread(target=work, args=(thread,)).start()


{"serve": serve, "call": call}[sys.argv[1]](*sys.argv[2:])
