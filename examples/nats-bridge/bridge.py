"""Copies the messages of some NATS subjects to standard output, as `lineside pub --input jsonl` reads them.

    pip install nats-py
    python3 bridge.py nats://broker:4222 'trip.>' | lineside pub 'trip.>' --input jsonl --name trips --alive-within 1s

Core NATS cannot say what a client has missed. So the bridge ends if its connection fails or it falls too far behind,
and desks get a notice of loss. Have it restarted, as systemd's `Restart=always` does.
"""

import asyncio
import base64
import json
import sys

import nats
from nats.aio.msg import Msg

PING_EVERY_S = 0.2
PATIENCE_S = 10


def write(line: str) -> None:
    print(line, flush=True)


async def copy(message: Msg) -> None:
    write(json.dumps({"topic": message.subject, "payload_base64": base64.b64encode(message.data).decode()}))


async def bridge(url: str, subjects: str) -> None:
    errors: list[Exception] = []

    async def note(error: Exception) -> None:
        errors.append(error)

    broker = await nats.connect(url, allow_reconnect=False, max_reconnect_attempts=1, error_cb=note)
    subscription = await broker.subscribe(subjects, cb=copy)
    try:
        while not errors:
            # The answer comes through the task that reads the messages. `flush` would succeed after that task had died.
            await broker.rtt(PATIENCE_S)
            # An empty line is a sign of life. Without them, desks take the topics for stale.
            if subscription.pending_msgs == 0:
                write("")
            await asyncio.sleep(PING_EVERY_S)
        raise errors[0]
    finally:
        write(json.dumps({"event": "loss"}))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        asyncio.run(bridge(sys.argv[1], sys.argv[2]))
    except (OSError, nats.errors.Error) as error:
        sys.exit(f"bridge: {error}")
