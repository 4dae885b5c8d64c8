import asyncio
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lineside import Closed, Deaf, Message, NewEpoch, Publisher, Subscriber


def test_other_threads_run_during_a_native_wait(subscriber: Subscriber) -> None:
    interval, go, has_run = sys.getswitchinterval(), threading.Event(), threading.Event()

    def run_when_told() -> None:
        go.wait()
        has_run.set()

    # Nothing takes the interpreter lock from a thread now, so the other one runs only if `poll` gives it up.
    sys.setswitchinterval(1000)
    try:
        threading.Thread(target=run_when_told).start()
        go.set()
        for _ in range(1000):
            subscriber.poll(0.01)
            if has_run.is_set():
                return
        pytest.fail("poll kept the interpreter lock")
    finally:
        sys.setswitchinterval(interval)


def test_another_thread_may_subscribe_and_close_during_a_wait(publisher: Publisher) -> None:
    with ThreadPoolExecutor() as pool, Subscriber() as subscriber:
        first = pool.submit(next, (event for event in subscriber if isinstance(event, Message)))
        time.sleep(0.05)
        subscriber.subscribe("signal.17")
        publisher.publish("signal.17", b"clear")
        assert first.result().payload == b"clear"
        rest = pool.submit(list, subscriber)
        time.sleep(0.05)
        subscriber.close()
        assert not any(isinstance(event, Message) for event in rest.result())


def test_ctrl_c_ends_a_wait(subscriber: Subscriber) -> None:
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.05, os.kill, [os.getpid(), signal.SIGINT]).start()
        subscriber.poll()


def test_cancelled_waits_lose_nothing(subscriber: Subscriber, publisher: Publisher) -> None:
    async def scenario() -> None:
        seen: list[int] = []
        cancelled = 0
        while len(seen) < 200:
            publisher.publish("signal.17", b"")
            task = asyncio.create_task(subscriber.poll_async())
            for _ in range(cancelled % 3 + 1):
                await asyncio.sleep(0)
            if len(seen) % 2 == cancelled % 2 and task.cancel():
                cancelled += 1
                await asyncio.wait([task])
            if not task.cancelled():
                seen += [event.seq for event in await task if isinstance(event, Message)]
        assert cancelled > 0
        assert seen == list(range(1, len(seen) + 1))

    asyncio.run(scenario())


def test_one_task_waits_and_close_ends_its_loop(subscriber: Subscriber) -> None:
    async def drain() -> list[object]:
        return [event async for event in subscriber]

    async def scenario() -> None:
        tasks = [asyncio.create_task(drain()), asyncio.create_task(drain())]
        (refused,), (waiting,) = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        assert isinstance(refused.exception(), RuntimeError)
        subscriber.close()
        assert all(isinstance(event, Deaf) for event in await waiting)

    asyncio.run(scenario())


def test_async_with_closes_a_publisher_while_other_tasks_run() -> None:
    async def scenario() -> None:
        async with Subscriber("signal.>") as subscriber:
            async with Publisher("north", close_linger="500ms") as publisher:
                publisher.publish("signal.17", b"clear")
                while not isinstance(await anext(subscriber), Message):
                    pass
                other = asyncio.create_task(asyncio.sleep(0))
            assert other.done()
            while not isinstance(await anext(subscriber), Closed):
                pass
        assert [event async for event in subscriber] == []

    asyncio.run(scenario())


FORKING_PROGRAM = """
import os, sys, lineside
publisher = lineside.Publisher("north")
if os.fork() == 0:
    try:
        publisher.publish("signal.17", b"child")
    except RuntimeError:
        sys.exit(0)
    sys.exit(1)
assert os.wait()[1] == 0
publisher.publish("signal.17", b"parent")
input()
"""


def test_a_fork_leaves_the_publisher_alone_and_exit_closes_it(subscriber: Subscriber) -> None:
    environment = os.environ | {"LINESIDE_CLOSE_LINGER": "500ms"}
    with subprocess.Popen([sys.executable, "-c", FORKING_PROGRAM], stdin=subprocess.PIPE, env=environment) as program:
        events = (event for event in subscriber if isinstance(event, NewEpoch | Message | Closed))
        assert isinstance(next(events), NewEpoch)
        assert isinstance(message := next(events), Message) and message.payload == b"parent"
        assert program.stdin
        os.write(program.stdin.fileno(), b"\n")
        assert isinstance(next(events), Closed)
    assert program.returncode == 0


RESTARTING_PROGRAM = """
import os, lineside
publisher = lineside.Publisher("north")
if os.fork() == 0:
    print(flush=True)
    input()
os._exit(0)
"""


def test_a_worker_that_outlives_its_parent_does_not_keep_its_port(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LINESIDE_UNICAST_PORTS", "15000")
    command = [sys.executable, "-c", RESTARTING_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        assert program.stdout and program.stdout.readline() and program.wait() == 0
        try:
            Publisher("north").close()
        finally:
            program.communicate(b"\n")


def test_nor_does_it_keep_its_counters() -> None:
    paths = "map(os.path.realpath, os.scandir('/proc/self/fd'))"
    listing = f"print(any('lineside-counters' in it for it in {paths}), flush=True)"
    program = f"import os, lineside\nit = lineside.Subscriber()\n{listing}\nif os.fork() == 0: {listing}\nos._exit(0)"
    assert subprocess.check_output([sys.executable, "-c", program]).split() == [b"True", b"False"]


CLOSING_PROGRAM = """
import lineside
with lineside.Publisher("north") as publisher:
    publisher.publish("signal.17", b"clear")
"""


def test_ctrl_c_ends_the_wait_of_a_close(subscriber: Subscriber) -> None:
    environment = os.environ | {"LINESIDE_WINDOW": "1h"}
    del environment["LINESIDE_CLOSE_LINGER"]
    with subprocess.Popen([sys.executable, "-c", CLOSING_PROGRAM], env=environment) as program:
        try:
            next(event for event in subscriber if isinstance(event, Closed))
            program.send_signal(signal.SIGINT)
            assert program.wait(60) == -signal.SIGINT
        finally:
            program.kill()


FORGETFUL_PROGRAM = """
import lineside
lineside.Publisher("forgotten").publish("signal.17", b"clear")
north, south = lineside.Publisher("north"), lineside.Publisher("south")
north.publish("signal.18", b"clear")
south.publish("signal.19", b"clear")
"""

LEAVING_PROGRAM = """
import asyncio, concurrent.futures, lineside

async def feed(name):
    async with lineside.Publisher(name) as publisher:
        publisher.publish("signal.17", b"clear")

async def main():
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
    await asyncio.gather(feed("north"), feed("south"), feed("east"))

asyncio.run(main())
"""


@pytest.mark.parametrize("source", [FORGETFUL_PROGRAM, LEAVING_PROGRAM], ids=["collected or left open", "asyncio"])
def test_one_publishers_close_holds_up_nothing_else(subscriber: Subscriber, source: str) -> None:
    environment = os.environ | {"LINESIDE_CLOSE_LINGER": "1h"}
    closed: set[str] = set()
    with subprocess.Popen([sys.executable, "-c", source], env=environment) as program:
        try:
            give_up = time.monotonic() + 30
            while len(closed) < 3:
                assert time.monotonic() < give_up, f"only {closed} closed"
                closed |= {event.publisher for event in subscriber.poll(0.1) if isinstance(event, Closed)}
            assert program.poll() is None, "it did not stay to repair"
        finally:
            program.kill()
