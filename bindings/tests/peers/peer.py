"""See peer.rs. This one can also `subscribe-async`."""

import asyncio
import itertools
import os
import sys
import time
from datetime import timedelta

import lineside

MS = timedelta(milliseconds=1)
DELAY_MS = int(os.environ.get("PEER_DELAY_MS", "0"))
REWINDS = "PEER_REWINDS" in os.environ


def publish(name: str) -> None:
    with lineside.Publisher(name) as publisher:
        topics = ["yard.up", "yard.down"]
        publisher.declare_stream("yard", topics)
        print(publisher.epoch, flush=True)
        for line, topic in zip(sys.stdin, itertools.cycle(topics)):
            publisher.publish(topic, bytes.fromhex(line))


def show(event: lineside.Event) -> None:
    match event:
        case lineside.Message():
            what = f"message {event.stream} {event.seq} {event.topic} {event.payload.hex()}"
            if DELAY_MS:
                time.sleep(DELAY_MS / 1000)
                what += f" {event.age // MS}"
        case lineside.Loss():
            what = f"loss {event.stream} {event.first} {'open' if event.last is None else event.last} {event.cause}"
            what += "" if event.topic is None else f" {event.topic}"
        case lineside.Behind(topic, lag):
            what = f"Behind {topic} {lag // MS}"
        case lineside.Current(topic):
            what = f"Current {topic}"
        case lineside.Blackout(length):
            what = f"Blackout {length // MS}"
        case lineside.Deaf(cause):
            what = f"Deaf {cause}"
        case lineside.PathDown():
            what = f"PathDown {event.interface} {event.cause}"
        case lineside.PathUp():
            what = f"PathUp {event.interface}"
        case _:
            what = type(event).__name__
    has_source = (lineside.Message, lineside.PublisherNotice)
    print(f"{event.publisher} {event.epoch}" if isinstance(event, has_source) else "-", what, flush=True)


async def show_all(subscriber: lineside.Subscriber) -> None:
    async for event in subscriber:
        show(event)


if sys.argv[1] == "publish":
    publish(sys.argv[2])
else:
    with lineside.Subscriber("yard.up" if REWINDS else "yard.*") as subscriber:
        print("ready", flush=True)
        if REWINDS:
            next(event for event in subscriber if isinstance(event, lineside.Message) and event.payload)
            subscriber.subscribe("yard.down", rewind=300)
        if sys.argv[1] == "subscribe-async":
            asyncio.run(show_all(subscriber))
        else:
            for event in subscriber:
                show(event)
