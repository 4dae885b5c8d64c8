"""Much the same as subscribe.py, as a task that shares its thread with others."""

import asyncio
import sys

import lineside


async def show_signals() -> None:
    async with lineside.Subscriber("signal.*.017") as subscriber:
        async for event in subscriber:
            if isinstance(event, lineside.Message):
                print(f"{event.topic}: {event.payload.decode()}", flush=True)
            else:
                print(event, file=sys.stderr)


asyncio.run(show_signals())
