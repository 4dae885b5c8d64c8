#!/usr/bin/env python3
"""One asyncio program reads a watcher with `async for`, and calls a publisher's `alive` from another task every 50 ms. While
a state of 50,000 keys arrives, at 50 µs of work each, that task does not run for 3 s, which is twice its pledge for its
topics. The control reads as many messages from a subscriber."""

import asyncio
import time

from rig import CONTROL, hear, main, say, verdict

KEYS = 50_000


def timetable():
    import lineside

    publisher = lineside.Publisher("timetable")
    for key in range(KEYS):
        publisher.put("timetable", str(key), bytes(100))
    publisher.mark_complete()
    hear()


def gateway():
    import lineside

    reader = (lineside.Subscriber if CONTROL else lineside.Watcher)("timetable")

    async def read():
        count = 0
        async for it in reader:
            until = time.monotonic() + 50e-6
            while time.monotonic() < until:
                pass
            if (count := count + isinstance(it, lineside.Put | lineside.Message)) == KEYS:
                return

    async def run():
        publisher, longest = lineside.Publisher("gateway", alive_within=1.5), 0
        publisher.publish("alarm", b"")
        reading = asyncio.create_task(read())
        say("ready")
        while not reading.done():
            publisher.alive()
            began = time.monotonic()
            await asyncio.sleep(0.05)
            longest = max(longest, time.monotonic() - began)
        say("done", longest=longest)

    asyncio.run(run())


def scene(rig):
    program = rig.role("gateway", gateway)
    program.expect("ready")
    rig.role("timetable", timetable)
    longest = program.expect("done", 40)["longest"]
    return verdict("the other task runs within its pledge of 1.5 s", f"it waited for {longest:.2f} s", longest > 1.5)


if __name__ == "__main__":
    main(scene)
