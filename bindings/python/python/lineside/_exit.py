"""Closing what is still open at exit, or subscribers would take a finished program for a crashed one."""

import atexit
import multiprocessing.util
import os
import signal
import threading
import traceback
import weakref
from collections.abc import Callable

from ._native import Publisher, close_on_sigterm, die_on_sigterm

# Each with its finalizer, until that has run and the close is over.
_publishers: dict[Publisher, "weakref.finalize[[], object]"] = {}


def close_at_the_end(owner: object, publisher: Publisher) -> None:
    """Closes it when `owner` is collected, or the process ends. Only the latter waits: any thread may collect."""
    for former, finalizer in _publishers.copy().items():
        if not finalizer.alive and not former.is_closing() and _publishers.pop(former, None) is not None:
            _close(former)
    _publishers[publisher] = weakref.finalize(owner, publisher.begin_close)
    _publishers[publisher].atexit = False
    # A spawned worker imports the program's module before it knows its parent.
    is_worker = multiprocessing.parent_process() or hasattr(multiprocessing.current_process(), "_inheriting")
    if is_worker and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        close_on_sigterm(publisher)


def _close(publisher: Publisher) -> None:
    try:
        publisher.close()
    except OSError:
        traceback.print_exc()


def _close_all() -> None:
    """All at once, or desks would take the later ones for live while the first stays to repair."""
    publishers = [*_publishers]
    for publisher in publishers:
        publisher.begin_close()
    for publisher in publishers:
        _close(publisher)


def _close_all_if_worker_ends(flush: Callable[[], None]) -> Callable[[], None]:
    """A worker of `multiprocessing` runs its finalizers, waits for its threads, flushes its output and calls `os._exit`.

    Its threads may publish until the flush, so that is the only step at which to close. A thread that waited for the
    others to end would be waited for in turn.
    """

    def close_and_flush() -> None:
        main = threading.main_thread()
        if threading.current_thread() is main and not main.is_alive():
            _close_all()
        flush()

    return close_and_flush


class _AfterExitHandlers:
    """Any exit handler may publish, even one that was registered before this. They are released once all have run."""

    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        _close_all()


atexit.register(_AfterExitHandlers())
os.register_at_fork(after_in_child=die_on_sigterm)
vars(multiprocessing.util)["_flush_std_streams"] = _close_all_if_worker_ends(
    vars(multiprocessing.util)["_flush_std_streams"]
)
