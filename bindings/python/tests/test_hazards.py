"""Each thing that can interrupt a program, tried on each kind of handle that hands it something."""

import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from types import FrameType

import pytest

import lineside
from lineside import Caller, DurableSubscriber, Message, Publisher, Put, Reply, Request, Subscriber, Synced, Watcher

COUNT = 300


class Interrupted(Exception):
    pass


def interrupt_the_library(_: int, frame: FrameType | None) -> None:
    """It spares the application's own lines, so that whatever is lost was the library's to keep."""
    if frame and frame.f_code.co_filename.startswith(os.path.dirname(lineside.__file__) + os.sep):
        raise Interrupted


@contextmanager
def opened(kind: str, publisher: Publisher) -> Iterator[tuple[object, Callable[[bytes], object]]]:
    """A handle to loop over, and a way to send it a payload."""
    if kind == "server":
        with Caller() as caller, publisher.serve("signal.17") as server:
            yield server, lambda payload: caller.request("signal.17", payload, 60)
    elif kind == "watcher":
        publisher.declare_state("signal.17")
        publisher.mark_complete()
        with Watcher("signal.17", expect=["north"]) as watcher:
            next(update for update in watcher if isinstance(update, Synced))
            yield watcher, lambda payload: publisher.put("signal.17", "key", payload)
    else:
        with (Subscriber if kind == "subscriber" else DurableSubscriber)("signal.17") as desk:
            yield desk, lambda payload: publisher.publish("signal.17", payload)


@pytest.mark.parametrize("kind", ["subscriber", "watcher", "durable", "server"])
def test_a_signal_that_ends_a_loop_loses_nothing(kind: str, publisher: Publisher) -> None:
    seen: list[int] = []
    with opened(kind, publisher) as (handle, send):

        def feed() -> None:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
            for number in itertools.takewhile(lambda _: len(seen) < COUNT, itertools.count()):
                send(str(number).encode())
                time.sleep(0.001)

        feeder = threading.Thread(target=feed)
        feeder.start()
        usual = signal.signal(signal.SIGALRM, interrupt_the_library)
        signal.setitimer(signal.ITIMER_REAL, 2e-4, 2e-4)
        try:
            while len(seen) < COUNT:
                try:
                    for item in handle:
                        if isinstance(item, Message | Put | Request):
                            seen.append(int(item.value if isinstance(item, Put) else item.payload))
                        if isinstance(item, Request):
                            item.reply(b"")
                        if len(seen) == COUNT:
                            break
                except Interrupted:
                    continue
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.signal(signal.SIGALRM, usual)
    feeder.join()
    assert seen == list(range(COUNT))


OPENINGS = {
    "subscriber": "handle = lineside.Subscriber('signal.>'); use = handle.counters",
    "watcher": "handle = lineside.Watcher('state.>'); use = handle.counters",
    "durable": "handle = lineside.DurableSubscriber('signal.>'); use = handle.bookmark",
    "server": "handle = publisher.serve('route.north'); use = handle.counters",
}

FINALIZING_PROGRAM = """
import faulthandler, gc, itertools, lineside
faulthandler.dump_traceback_later(60, exit=True)
publisher = lineside.Publisher("box")
publisher.mark_complete()
{opening}

class Panel:
    '''Like most widgets it is in a cycle. Each makes the next, so that every collection finds one.'''
    def __init__(self):
        self.itself = self
    def __del__(self):
        if is_running:
            use()
            Panel()

is_running, kept = True, []
Panel()
gc.set_threshold(1)
for turn in itertools.takewhile(lambda _: len(kept) < 300, itertools.count()):
    publisher.publish(f"signal.{{turn}}", b"clear")
    publisher.retire(f"signal.{{turn}}")
    publisher.put("state.north", str(turn), b"clear")
    kept += itertools.islice(handle, 1)
is_running = False
"""


@pytest.mark.parametrize("kind", ["subscriber", "watcher", "durable"])
def test_a_finalizer_may_use_a_handle_that_is_being_read(kind: str) -> None:
    subprocess.run([sys.executable, "-c", FINALIZING_PROGRAM.format(opening=OPENINGS[kind])], check=True)


WAITS = {kind: f"{opening}; wait = lambda: list(handle)" for kind, opening in OPENINGS.items()} | {
    "caller": "server = publisher.serve('route.north'); wait = lambda: lineside.Caller().request('route.north', b'', 600)"
}

ENDING_PROGRAM = """
import threading, time, lineside
publisher = lineside.Publisher("box")
{opening}

class SlowToEnd:
    '''It keeps the interpreter ending for long enough that the thread wakes.'''
    def __del__(self, sleep=time.sleep):
        sleep(0.2)

import json
json.slow = SlowToEnd()
threading.Thread(target=wait, daemon=True).start()
time.sleep(0.2)
"""


@pytest.mark.parametrize("kind", WAITS)
def test_a_program_may_end_while_a_daemon_thread_waits(kind: str) -> None:
    subprocess.run([sys.executable, "-c", ENDING_PROGRAM.format(opening=WAITS[kind])], check=True)


def test_a_request_can_be_answered_after_its_server_has_been_collected(publisher: Publisher) -> None:
    with Caller() as caller, ThreadPoolExecutor() as pool:
        server = publisher.serve("route.north")
        answer = pool.submit(caller.request, "route.north", b"R17", 60)
        request = next(server)
        del server
        # Longer than a close waits for replies.
        time.sleep(1.5)
        request.reply(b"set")
        assert answer.result() == Reply(b"set", "north", publisher.epoch)


FULL_DISK_PROGRAM = """
import os, signal, sys, lineside
publisher = lineside.Publisher("timetable", history_dir=sys.argv[1])
for _ in range(300):
    publisher.publish("timetable.north", os.urandom(10_000))
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.setitimer(signal.ITIMER_REAL, 0.5)
try:
    publisher.sync_history(3600)
except KeyboardInterrupt:
    os._exit(7)
"""


def test_ctrl_c_ends_a_wait_for_a_full_disk(tmp_path: Path) -> None:
    mount = 'mount -t tmpfs -o size=1m tmpfs "$2" && exec "$0" -c "$1" "$2"'
    command = ["unshare", "--mount", "sh", "-c", mount, sys.executable, FULL_DISK_PROGRAM, str(tmp_path)]
    assert subprocess.run(command, check=False, timeout=60).returncode == 7
