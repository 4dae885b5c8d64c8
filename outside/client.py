"""client.py ROLE RECORD PLAN: client.c's `pub` and `sub`, through the Python package.
A subscriber is interrupted by an exception 2,000 times a second, as by Ctrl-C, and must lose nothing by it."""

import collections
import mmap
import os
import random
import signal
import struct
import sys
import threading
import time

import lineside

HEAD, REC, MASK = struct.Struct("8Q"), struct.Struct("QQQQIHBB"), 2**64 - 1
ID, LIFE, EPOCH, BEGAN, OPENED, ENDING, DONE, COUNT = range(8)
KINDS = {
    name: n
    for n, name in enumerate(
        "Message Loss NewEpoch Silent Back Closed NameConflict Behind Current Deaf Hearing Unicast OverBudget Multicast Blackout OtherFormat PathDown PathUp".split(),
        1,
    )
}
CAUSES = dict(expired=1, publisher_gone=2, no_publisher=3, other_key=4, overtaken=5, inbound=6, outbound=7, lag=8)


def now():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def sleep_to(t):
    time.sleep(max(0, t - now()) / 1e9)


def add(t, epoch=0, x=0, y=0, seq=0, topic=0, kind=0, flag=0):
    REC.pack_into(file, HEAD.size + head[COUNT] * REC.size, t, epoch, x, y, seq, topic, kind, flag)
    head[COUNT] += 1


def code(topic):
    return 0xFFFF if topic == ">" else int(topic[1]) << 8 | int(topic[3:])


def mix(x):
    x = x + 0x9E3779B97F4A7C15 & MASK
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & MASK
    x = (x ^ x >> 27) * 0x94D049BB133111EB & MASK
    return x ^ x >> 31


def body(words):
    h = 0
    for word in words:
        h = mix(h ^ word)
    return struct.pack("51Q", *words, *(h * (2 * i + 1) & MASK for i in range(7, 51)))[: words[6]]


def publish():
    def stop_lingering(*_):
        head[DONE] = now()
        os._exit(5 if head[ENDING] else 6)

    signal.signal(signal.SIGTERM, stop_lingering)
    publisher, rng, counts = lineside.Publisher(f"p{head[ID]}"), random.Random(plan["seed"]), collections.Counter()
    head[EPOCH], head[OPENED] = publisher.epoch, now()
    for due in range(now(), plan["until"], 10**9 // plan["rate"]):
        sleep_to(due)
        t = rng.randrange(40)
        counts[t] += 1
        words = head[ID], head[LIFE], head[EPOCH], t, counts[t], now(), rng.randint(80, 400)
        if publisher.publish(f"p{head[ID]}.{t}", body(words)) != counts[t]:
            sys.exit(3)
        add(words[5], head[EPOCH], now(), 0, counts[t], t, 1)
    sleep_to(now() + plan["linger"])
    head[ENDING] = now()
    closer = threading.Thread(target=publisher.close)
    closer.start()
    closer.join()  # so that the signal is handled meanwhile


def subscribe():
    def interrupt(_, frame):
        if frame.f_code.co_filename != __file__:
            raise KeyboardInterrupt

    subscriber = lineside.Subscriber()
    head[OPENED] = last = now()
    noted = 0
    for _, _, slot, topic, rewind in (op for op in ops if op[1] == "sub"):
        began, topic = now(), int(topic)
        subscriber.subscribe(f"p{topic >> 8}.{'>' if topic & 255 == 255 else topic & 255}", rewind=int(rewind) / 1e9)
        add(now(), 0, began, int(rewind), int(slot), topic, 21)
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    while (began := now()) < plan["until"]:
        try:
            events = subscriber.poll(0.02)
        except KeyboardInterrupt:
            events = None
        t, kind = now(), 0
        if t > began + 40e6:
            add(t, x=began + 20_000_000, kind=25)
        for e in events or ():
            kind = KINDS[type(e).__name__]
            if kind == 1:
                words = struct.unpack_from("7Q", e.payload)
                add(
                    t,
                    words[2],
                    words[5],
                    e.published_ns,
                    e.seq,
                    code(e.topic),
                    1,
                    e.payload != body(words)
                    or (e.publisher, e.topic, e.seq) != (f"p{words[0]}", f"p{words[0]}.{words[3]}", words[4])
                    or e.epoch != words[2],
                )
            elif kind == 2:
                add(t, e.epoch, MASK if e.last is None else e.last, 0, e.first, code(e.stream), 2, CAUSES[e.cause])
            else:
                add(
                    t,
                    getattr(e, "epoch", 0),
                    topic=code(e.topic) if kind in (8, 9) else 0,
                    kind=kind,
                    flag=CAUSES.get(getattr(e, "cause", ""), 0) + 16 * (getattr(e, "interface", "") == "eth1"),
                )
        if t - last > 60e6:
            add(t, x=last, kind=24)
        if t - noted > 4e6 and kind != 8 and events is not None:
            add(noted := t, x=began, kind=20)
        last = t
    signal.setitimer(signal.ITIMER_REAL, 0)
    head[ENDING] = now()
    subscriber.close()


lines = [line.split() for line in open(sys.argv[3])]
plan, ops = {l[0]: int(l[1]) for l in lines if l[0] != "op"}, [l[1:] for l in lines if l[0] == "op"]
with open(sys.argv[2], "w+b") as f:
    f.truncate(HEAD.size + plan["cap"] * REC.size)
    file = mmap.mmap(f.fileno(), 0)
head = memoryview(file)[: HEAD.size].cast("Q")
head[ID], head[LIFE] = plan["id"], plan["life"]
sleep_to(plan["at"])
head[BEGAN] = now()
publish() if sys.argv[1] == "pub" else subscribe()
head[DONE] = now()
