"""Programs that end, fork or are terminated while they have handles open."""

import asyncio
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from lineside import Closed, Loss, Message, Publisher, Subscriber


def run(source: str, *arguments: str) -> None:
    subprocess.run([sys.executable, "-c", source, *arguments], check=True, timeout=60)


def payloads_until_closed(subscriber: Subscriber) -> list[bytes]:
    payloads, give_up = [], time.monotonic() + 30
    while time.monotonic() < give_up:
        for event in subscriber.poll(1):
            assert not isinstance(event, Loss)
            if isinstance(event, Closed):
                return payloads
            if isinstance(event, Message):
                payloads.append(event.payload)
    raise TimeoutError


DAEMON_PROGRAM = """
import threading, time, lineside

class Feed:
    def __init__(self):
        self.subscriber = lineside.Subscriber("signal.>")
        threading.Thread(target=[].extend, args=(self.subscriber,), daemon=True).start()

    def __del__(self):
        self.subscriber.close()

feed = Feed()
time.sleep(0.2)
"""


def test_a_finalizer_at_exit_may_close_a_subscriber_that_a_daemon_thread_reads() -> None:
    run(DAEMON_PROGRAM)


HANDLER_PROGRAM = """
import atexit, sys
if sys.argv[1] == "after the import":
    import lineside
atexit.register(lambda: publisher.publish("signal.17", b"last"))
import lineside
publisher = lineside.Publisher("north", close_linger="1h")
"""


@pytest.mark.parametrize("when", ["before the import", "after the import"])
def test_an_exit_handler_may_publish_whenever_it_was_registered(subscriber: Subscriber, when: str) -> None:
    with subprocess.Popen([sys.executable, "-c", HANDLER_PROGRAM, when]) as program:
        try:
            assert payloads_until_closed(subscriber) == [b"last"]
        finally:
            program.kill()


POOL_PROGRAM = """
import multiprocessing, time, lineside

def work(payload):
    global publisher
    publisher = globals().get("publisher") or lineside.Publisher("worker", close_linger="5s")
    publisher.publish("signal.17", payload)

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(work, [b"clear"])
    input()
    pool.apply(work, [b"danger"])
    # The worker is still there when the block ends, whichever process is quicker.
    pool.apply_async(time.sleep, [600])
    input()
"""


def test_a_worker_that_its_pool_terminates_closes_its_publisher(subscriber: Subscriber) -> None:
    with subprocess.Popen([sys.executable, "-c", POOL_PROGRAM], stdin=subprocess.PIPE, bufsize=0) as program:
        assert program.stdin
        for payload in b"clear", b"danger":
            assert next(it.payload for it in subscriber if isinstance(it, Message)) == payload
            time.sleep(0.1)
            program.stdin.write(b"\n")
        assert payloads_until_closed(subscriber) == []


STUCK_PROGRAM = """
import ctypes, multiprocessing, os, signal, sys, time, lineside

def work(pipe):
    publisher = lineside.Publisher("worker", close_linger="1h")
    publisher.publish("signal.17", b"")
    if (child := os.fork()) == 0:
        signal.raise_signal(signal.SIGTERM)
        os._exit(0)
    pipe.send(os.waitpid(child, 0)[1])
    while True:
        ctypes.PyDLL(None).sleep(600)

ours, theirs = multiprocessing.Pipe()
worker = multiprocessing.get_context("fork").Process(target=work, args=[theirs])
worker.start()
status = ours.recv()
worker.terminate()
worker.join()
assert (status, worker.exitcode) == (signal.SIGTERM, -signal.SIGTERM)
"""


def test_sigterm_still_ends_a_worker_with_a_publisher_and_a_child_of_that_worker() -> None:
    run(STUCK_PROGRAM)


SUPERVISED_PROGRAM = """
import multiprocessing, sys, time, lineside

context = multiprocessing.get_context(sys.argv[1])
early = lineside.Publisher("worker", close_linger="1h") if __name__ == "__mp_main__" else None

def work():
    publisher = early or lineside.Publisher("worker", close_linger="1h")
    publisher.publish("signal.17", b"clear")
    time.sleep(60)

def supervise(is_seen):
    with lineside.Publisher("supervisor", bus="another"):
        worker = context.Process(target=work)
        worker.start()
        is_seen()
        worker.terminate()
        worker.join()

if __name__ == "__main__" and sys.argv[1] == "spawn":
    supervise(input)
elif __name__ == "__main__":
    context.Process(target=supervise, args=[(seen := context.Event()).wait]).start()
    input()
    seen.set()
"""


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_sigterm_closes_the_publisher_of_a_workers_worker_and_one_that_was_opened_at_import(
    subscriber: Subscriber, tmp_path: Path, start: str
) -> None:
    (file := tmp_path / "service.py").write_text(SUPERVISED_PROGRAM)
    with subprocess.Popen([sys.executable, file, start], stdin=subprocess.PIPE, bufsize=0) as program:
        assert program.stdin and next(it.payload for it in subscriber if isinstance(it, Message)) == b"clear"
        program.stdin.write(b"\n")
        assert payloads_until_closed(subscriber) == []


THREADED_PROGRAM = """
import os, signal, threading, time, lineside

def start_desk(askers):
    subscriber, is_over = lineside.Subscriber("signal.>"), threading.Event()

    def repeat(call, argument):
        while not is_over.wait(0.001):
            call(argument)

    calls = [(subscriber.poll, 0.1)] + [(subscriber.freshness, "signal.>")] * askers
    threads = [threading.Thread(target=repeat, args=it, daemon=True) for it in calls]
    for thread in threads:
        thread.start()
    time.sleep(0.2)
    return is_over, threads

start_desk(9)
children = []
for _ in range(8):
    if (child := os.fork()) == 0:
        signal.alarm(50)
        is_over, threads = start_desk(24)
        is_over.set()
        for thread in threads:
            thread.join()
        os._exit(0)
    children.append(child)
    time.sleep(0.01)
assert [os.waitpid(it, 0)[1] for it in children] == [0] * 8
"""


def test_the_child_of_a_parent_with_waiting_threads_may_share_its_own_handles_among_more() -> None:
    run(THREADED_PROGRAM)


def test_another_threads_call_does_not_wait_for_the_end_of_a_native_wait(publisher: Publisher) -> None:
    with Subscriber() as subscriber:
        while True:
            subscriber.poll(0.1)[:]
            reader = threading.Thread(target=subscriber._native.receive, args=(60, 1), daemon=True)
            reader.start()
            time.sleep(0.05)
            subscriber.subscribe("signal.>")
            if reader.is_alive():
                break
        publisher.publish("signal.17", b"")
        reader.join()


def test_a_subscriber_closes_after_the_loop_of_its_reader_has_closed(subscriber: Subscriber) -> None:
    async def read() -> None:
        async for _ in subscriber:
            pass

    loop = asyncio.new_event_loop()
    task = loop.create_task(read())
    while not subscriber._wake_task:
        loop.run_until_complete(asyncio.sleep(0.001))
    loop.close()
    subscriber.close()
    assert not task.done()
    with pytest.raises(ValueError):
        subscriber.fileno()


WARNING_PROGRAM = """
import fcntl, os, signal, threading, time, warnings, lineside
warnings.simplefilter("ignore", DeprecationWarning)

# With no interface, each opening warns. The thread's warning sticks in a full pipe.
del os.environ["LINESIDE_INTERFACE"]
_, full = os.pipe()
os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
lineside.Subscriber().close()
os.dup2(full, 2)
threading.Thread(target=lineside.Subscriber, daemon=True).start()
time.sleep(0.5)
if os.fork() == 0:
    signal.alarm(30)
    os.dup2(1, 2)
    lineside.Subscriber()
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""


def test_a_child_that_is_forked_while_a_warning_is_written_can_open_its_own_handles() -> None:
    run(WARNING_PROGRAM)
