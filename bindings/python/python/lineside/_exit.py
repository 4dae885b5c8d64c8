"""Closing what is still open at exit, or subscribers would take a finished program for a crashed one."""

import atexit
import contextlib
import multiprocessing
import multiprocessing.util
import threading
import traceback
import weakref

from ._native import Publisher

_CLOSER = "lineside-close"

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


def _end_worker() -> None:
    if multiprocessing.parent_process():
        # Its threads are waited for only after this, and may still publish.
        if _other_thread():
            _start_closer()
        else:
            _close_all()


def _start_closer() -> None:
    threading.Thread(target=_close_after_threads, name=_CLOSER, daemon=False).start()


def _close_after_threads() -> None:
    threading.main_thread().join()
    while thread := _other_thread():
        thread.join()
    _close_all()


def _close_all() -> None:
    """All at once, or desks would take the later ones for live while the first stays to repair."""
    publishers = [*_publishers]
    for publisher in publishers:
        publisher.begin_close()
    for publisher in publishers:
        _close(publisher)


def _other_thread() -> threading.Thread | None:
    others = (it for it in threading.enumerate() if it is not threading.main_thread() and it.name != _CLOSER)
    return next((it for it in others if it.is_alive() and not it.daemon), None)


atexit.register(_close_all)
_prepare_worker()
# A new worker forgets the finalizers that it was born with.
multiprocessing.util.register_after_fork(_prepare_worker, _prepare_worker)
# A thread may first import this after its worker has run its finalizers.
if multiprocessing.parent_process() and multiprocessing.util.is_exiting():
    # An interpreter that is ending refuses new threads.
    with contextlib.suppress(RuntimeError):
        _start_closer()
