"""See desk.rs. The first argument is how to take events: `batches`, `iterator` or `asyncio`."""

import asyncio
import sys
from collections.abc import Iterable

from lineside import Event, Loss, Message, Subscriber

messages = losses = total = 0


def take(events: Iterable[Event]) -> None:
    global messages, losses, total
    for event in events:
        if isinstance(event, Message):
            total += len(event.topic) + event.payload[-1]
            messages += 1
            if messages % 100_000 == 0:
                print(messages, losses, total, flush=True)
        elif isinstance(event, Loss):
            losses += 1


async def take_async(subscriber: Subscriber) -> None:
    while True:
        take(await subscriber.poll_async())


with Subscriber(*sys.argv[2:]) as subscriber:
    print("ready", flush=True)
    match sys.argv[1]:
        case "batches":
            while True:
                take(subscriber.poll())
        case "iterator":
            take(subscriber)
        case "asyncio":
            asyncio.run(take_async(subscriber))
