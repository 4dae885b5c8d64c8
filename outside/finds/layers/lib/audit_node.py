"""A desk or a publisher of state for audits.py.

    audit_node.py keep NAME
    audit_node.py STYLE NAME SEED

A desk writes down each event that it is handed, at once, in the shape that `replay --json` should give it."""

import asyncio
import dataclasses
import datetime
import itertools
import json
import os
import random
import re
import signal
import sys
import time
import zlib

import lineside

ENDING: list[int] = []
PATTERNS = ["plain.>", "feed.>", "other.>", "bare.a", "*.b", "*.c", "quiet.>", "box.>", "bare.>"]


def keep(name: str) -> None:
    with lineside.Publisher(name, scope=f"{name}.>") as it:
        for n in itertools.count(1):
            topic, key = f"{name}.{n % 3}" if n % 7 else f"{name}.train{n // 700}", f"k{n * n % 23}"
            it.put(topic, key, b"%d" % n) if n % 5 else it.delete(topic, key)
            if n % 700 == 699:
                it.retire(f"{name}.train{n // 700}")
            it.mark_complete()
            time.sleep(0.004)
            if ENDING:
                return


def shape(it: object) -> dict[str, object]:
    if isinstance(it, lineside.Message):
        fields = {key: getattr(it, key) for key in ("publisher", "epoch", "topic", "stream", "seq", "payload")}
    else:
        fields = {key.name: getattr(it, key.name) for key in dataclasses.fields(it) if key.name != "watch"}
    shaped: dict[str, object] = {"event": re.sub("(?<=.)([A-Z])", r"_\1", type(it).__name__).lower()}
    for key, value in fields.items():
        if isinstance(value, datetime.timedelta):
            key, value = key + "_us", value // datetime.timedelta(microseconds=1)
        elif isinstance(value, bytes):
            value = zlib.crc32(value)
        shaped[key] = f"{value:016x}" if key == "epoch" else value
    return shaped | ({"published_ns": it.published_ns} if isinstance(it, lineside.Message) else {})


def follow(style: str, name: str, seed: str) -> None:
    draw, record = random.Random(seed), os.open(f"{name}.record", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    held: list[int] = []

    def note(it: dict[str, object]) -> None:
        os.write(record, json.dumps([time.time(), time.clock_gettime_ns(time.CLOCK_BOOTTIME), it]).encode() + b"\n")

    def take(it: object) -> None:
        """Some styles change their subscriptions or dawdle, in the middle of a batch."""
        note(shape(it))
        if style in ("list", "loop", "async") and draw.random() < 0.002:
            if len(held) > 3:
                desk.unsubscribe(held.pop(draw.randrange(len(held))))
            options = draw.choice([{}, {"rewind": 1}, {"max_age": 0.3}])
            held.append(desk.subscribe(draw.choice(PATTERNS), **options))
        if draw.random() < 0.0003:
            time.sleep(0.4)

    async def read_async() -> None:
        async for it in desk:
            take(it)
            if ENDING:
                return

    note({"event": "start"})
    if style == "durable":
        desk = lineside.DurableSubscriber(">", bookmark_file=f"{name}.bookmark")
    elif style == "watch":
        desk = lineside.Watcher()
        desk.watch("box.>")
    else:
        desk = lineside.Subscriber()
        held += [desk.subscribe(it, rewind=1) for it in ([">"] if style == "all" else PATTERNS[:4])]
    with desk:
        while not ENDING:
            if style == "async":
                asyncio.run(read_async())
            elif style == "loop":
                take(next(desk))
            elif style == "durable":
                if it := desk.next_event(0.05):
                    take(it)
                if draw.random() < 0.005:
                    desk.save()
            else:
                for it in desk.poll(0.05):
                    take(it)
    note({"event": "end"})


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: ENDING.append(1))
    keep(sys.argv[2]) if sys.argv[1] == "keep" else follow(*sys.argv[1:])
