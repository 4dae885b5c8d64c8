"""See peer.rs. This one can also `subscribe-async`."""

import asyncio
import itertools
import sys

import lineside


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
        case lineside.Loss():
            what = f"loss {event.stream} {event.first} {'open' if event.last is None else event.last} {event.cause}"
        case _:
            what = type(event).__name__
    print(event.publisher, event.epoch, what, flush=True)


async def show_all(subscriber: lineside.Subscriber) -> None:
    async for event in subscriber:
        show(event)


if sys.argv[1] == "publish":
    publish(sys.argv[2])
else:
    with lineside.Subscriber("yard.*") as subscriber:
        print("ready", flush=True)
        if sys.argv[1] == "subscribe-async":
            asyncio.run(show_all(subscriber))
        else:
            for event in subscriber:
                show(event)
