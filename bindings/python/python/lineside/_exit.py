"""Closing what is still open at exit, or subscribers would take a finished program for a crashed one."""

import atexit
import contextlib
import multiprocessing
import multiprocessing.util
import threading
import traceback
import weakref

from ._native import Publisher

# Each with its finalizer, until that has run and the close is over.
_publishers: dict[Publisher, "weakref.finalize[[], object]"] = {}


def close_at_the_end(owner: object, publisher: Publisher) -> None:
    """Closes it when `owner` is collected, or the process ends. Only the latter waits: any thread may collect."""
    for former, finalizer in _publishers.copy().items():
        if not finalizer.alive and not former.is_closing() and _publishers.pop(former, None) is not None:
            _close(former)
    _publishers[publisher] = weakref.finalize(owner, publisher.begin_close)


def _close(publisher: Publisher) -> None:
    try:
        publisher.close()
    except OSError:
        traceback.print_exc()


def _prepare_worker(_: object = None) -> None:
    """A worker of `multiprocessing` ends by `os._exit`, after its own finalizers and no others."""
    multiprocessing.util.Finalize(None, _end_worker, exitpriority=0)
    # A thread may import this, or fork a worker, after its own worker has run them.
    if multiprocessing.parent_process() and multiprocessing.util.is_exiting():
        # An interpreter that is ending refuses new threads.
        with contextlib.suppress(RuntimeError):
            _Closer().start()


def _end_worker() -> None:
    if multiprocessing.parent_process():
        # Its threads are waited for only after this, and may still publish.
        if _other_thread():
            _Closer().start()
        else:
            _close_all()


class _Closer(threading.Thread):
    """Closes all publishers once the other threads have ended."""

    def __init__(self) -> None:
        super().__init__(name="lineside-close", daemon=False)

    def run(self) -> None:
        threading.main_thread().join()
        while thread := _other_thread():
            thread.join()
        _close_all()

    def join(self, timeout: float | None = None) -> None:
        """It waits for the caller, so the caller must not wait for it. The interpreter does so by other means."""


def _close_all() -> None:
    """All at once, or desks would take the later ones for live while the first stays to repair."""
    publishers = [*_publishers]
    for publisher in publishers:
        publisher.begin_close()
    for publisher in publishers:
        _close(publisher)


def _other_thread() -> threading.Thread | None:
    others = (it for it in threading.enumerate() if it is not threading.main_thread() and not isinstance(it, _Closer))
    return next((it for it in others if it.is_alive() and not it.daemon), None)


atexit.register(_close_all)
_prepare_worker()
# A new worker forgets the finalizers that it was born with.
multiprocessing.util.register_after_fork(_prepare_worker, _prepare_worker)
