"""A publisher that cannot keep up holds back its caller, and nothing else in the process."""

import asyncio
import os
import signal
import subprocess
import sys
import time

import pytest

from lineside import Publisher, WindowFullError

MESSAGE = bytes(100_000)


def fill(publisher: Publisher) -> int:
    """Publishes until it would have to wait, and returns the last number."""
    seq = 0
    with pytest.raises(BlockingIOError):
        while seq < 1000:
            seq = publisher.publish("bulk.file", MESSAGE, wait=False)
    return seq


def test_publish_waits_for_max_rate_and_a_refused_call_uses_no_number() -> None:
    with Publisher("bulk", max_rate="4MB") as publisher:
        last, started = fill(publisher), time.monotonic()
        assert [publisher.publish("bulk.file", MESSAGE) for _ in range(60)] == [*range(last + 1, last + 61)]
        assert time.monotonic() - started > 0.4
        assert [publisher.put("bulk.state", "k", MESSAGE), publisher.delete("bulk.state", "k")] == [1, 2]


def test_a_first_put_that_is_refused_as_busy_does_not_declare_its_topic() -> None:
    with Publisher("bulk", max_rate="4MB") as publisher:
        with pytest.raises(BlockingIOError):
            for index in range(1000):
                fill(publisher)
                publisher.put(f"bulk.state{index}", "k", b"v", wait=False)
        assert not publisher.retire(f"bulk.state{index}")


def test_a_first_put_that_finds_the_window_full_does_not_declare_its_topic() -> None:
    with Publisher("bulk", window="60s", window_bytes="4MiB", close_linger="100ms") as publisher:
        with pytest.raises(WindowFullError):
            for index in range(100):
                publisher.put(f"bulk.state{index}", "k", MESSAGE)
        assert not publisher.retire(f"bulk.state{index}")


def test_other_tasks_run_while_a_coroutine_waits_to_publish_and_to_close() -> None:
    async def feed(publisher: Publisher) -> None:
        for _ in range(100):
            await publisher.publish_async("bulk.file", MESSAGE)

    async def turns_during(task: "asyncio.Task[None]") -> int:
        turns = 0
        while not task.done():
            await asyncio.sleep(0.001)
            turns += 1
        await task
        return turns

    async def main() -> None:
        publisher = Publisher("bulk", max_rate="4MB")
        assert await turns_during(asyncio.create_task(feed(publisher))) > 3
        assert await turns_during(asyncio.create_task(publisher.aclose())) > 3

    asyncio.run(main())


def test_ctrl_c_from_another_thread_ends_a_publish_that_waits() -> None:
    script = """
import lineside, os, signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
publisher = lineside.Publisher("bulk", max_rate="50kB")
threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
try:
    while True:
        publisher.publish("bulk.file", bytes(1 << 20))
except KeyboardInterrupt:
    os._exit(signal.SIGINT)
"""
    # A message takes 20 s to leave.
    assert subprocess.run([sys.executable, "-c", script], timeout=15, check=False).returncode == signal.SIGINT


def test_a_publisher_raises_in_a_child_that_c_code_has_forked() -> None:
    script = """
import ctypes, lineside, os
publisher = lineside.Publisher("parent")
if not ctypes.PyDLL(None).fork():
    try:
        publisher.publish("a", b"")
    except RuntimeError:
        publisher.close()
        os._exit(0)
    os._exit(1)
assert os.wait()[1] == 0 and publisher.publish("a", b"") == 1
"""
    subprocess.run([sys.executable, "-c", script], timeout=60, check=True)


@pytest.mark.parametrize("at_terminal", [True, False])
def test_a_long_close_says_why_only_at_a_terminal(at_terminal: bool) -> None:
    reader, writer = os.openpty() if at_terminal else os.pipe()
    script = "import lineside; lineside.Publisher('slow', close_linger='3s').publish('a', b'')"
    subprocess.run([sys.executable, "-c", script], stderr=writer, timeout=60, check=True)
    os.write(writer, b"\n")
    assert (b"stays to repair" in os.read(reader, 4096)) == at_terminal
    os.close(reader)
    os.close(writer)
