"""The bridge between a real NATS server and the bus. `make test-nats-bridge` gives it a network of its own."""

import asyncio
import base64
import contextlib
import json
import os
import pathlib
import random
import signal
import socket
import subprocess
import sys

import nats
import pytest

URL = "nats://127.0.0.1:4222"
BUS = {
    "LINESIDE_CONFIG": "/dev/null",
    "LINESIDE_INTERFACE": "lo",
    "LINESIDE_WINDOW": "60s",
    "LINESIDE_CLOSE_LINGER": "1s",
}


@pytest.fixture
def start():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run `make test-nats-bridge`"
    with contextlib.ExitStack() as stack:

        def start(*command, **pipes):
            process = stack.enter_context(subprocess.Popen(command, env=os.environ | BUS, text=True, **pipes))
            stack.callback(process.kill)
            return process

        yield start


async def send(messages):
    client = await nats.connect(URL)
    for subject, payload in messages:
        await client.publish(subject, payload)
    await client.drain()


def payload_of(event):
    return event["payload"].encode() if "payload" in event else base64.b64decode(event["payload_base64"])


def start_all(start):
    server = start("nats-server", "--addr", "127.0.0.1", "--trace", stderr=subprocess.PIPE)
    assert any("Server is ready" in line for line in server.stderr)
    bridge = start(sys.executable, pathlib.Path(__file__).with_name("bridge.py"), URL, "trip.>", stdout=subprocess.PIPE)
    assert any("SUB trip.>" in line for line in server.stderr)
    start("cat", stdin=server.stderr, stdout=subprocess.DEVNULL)
    options = ["--input", "jsonl", "--name", "trips", "--alive-within", "1s"]
    publisher = start("lineside", "pub", "trip.>", *options, stdin=bridge.stdout)
    desk = start("lineside", "sub", "trip.>", "--json", "--rewind", "60s", "--timeout", "100s", stdout=subprocess.PIPE)
    return server, bridge, publisher, map(json.loads, desk.stdout)


def test_bytes_cross_unchanged_and_a_broker_that_hangs_makes_topics_behind(start):
    server, bridge, publisher, events = start_all(start)
    rng = random.Random(7)
    sizes = [0, 1, 200_000] + [rng.randrange(3000) for _ in range(282)]
    sent = [(f"trip.line{rng.randrange(9)}", rng.randbytes(size)) for size in sizes]
    asyncio.run(send(sent))
    messages = (event for event in events if event["event"] == "message")
    got = [(event["topic"], payload_of(event)) for _, event in zip(sent, messages)]
    assert sorted(got, key=lambda it: it[0]) == sorted(sent, key=lambda it: it[0])

    server.send_signal(signal.SIGSTOP)
    assert any(event["event"] == "behind" and event["topic"] == "trip.line0" for event in events)
    server.send_signal(signal.SIGCONT)
    assert any(event["event"] == "current" and event["topic"] == "trip.line0" for event in events)

    server.kill()
    assert any(event["event"] == "loss" and event["stream"] == "trip.line0" for event in events)
    assert any(event["event"] == "closed" for event in events)
    assert (bridge.wait(), publisher.wait()) == (1, 3)


def test_a_subject_that_the_client_library_cannot_read_ends_the_bridge_with_a_loss(start):
    _, bridge, publisher, events = start_all(start)
    asyncio.run(send([("trip.17", b"left")]))
    assert any(event["event"] == "message" for event in events)
    with socket.create_connection(("127.0.0.1", 4222)) as client:
        client.sendall(b'CONNECT {"verbose":false}\r\nPUB trip.z\xfcrich 0\r\n\r\n')
        assert any(event["event"] == "behind" and event["topic"] == "trip.17" for event in events)
    assert any(event["event"] == "loss" and event["stream"] == "trip.17" for event in events)
    assert (bridge.wait(), publisher.wait()) == (1, 3)
