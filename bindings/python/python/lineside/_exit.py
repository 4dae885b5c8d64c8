"""Closing what is still open at exit, or subscribers would take a finished program for a crashed one."""

import multiprocessing
import multiprocessing.util
import threading
import traceback
import weakref
from collections.abc import Callable

_closers: weakref.WeakKeyDictionary[object, Callable[[], None]] = weakref.WeakKeyDictionary()


def close_at_the_end(owner: object, close: Callable[[], None]) -> None:
    """Calls `close` when `owner` is collected, or the process ends."""
    weakref.finalize(owner, close)
    _closers[owner] = close


def _prepare_worker(_: object = None) -> None:
    """A worker of `multiprocessing` ends by `os._exit`, after its own finalizers and no others."""
    multiprocessing.util.Finalize(None, _end_worker, exitpriority=0)


def _end_worker() -> None:
    if multiprocessing.parent_process():
        # Its threads are waited for only after this, and may still publish.
        if _other_thread():
            threading.Thread(target=_close_all, daemon=False).start()
        else:
            _close_all()


def _close_all() -> None:
    while thread := _other_thread():
        thread.join()
    for close in [*_closers.values()]:
        try:
            close()
        except OSError:
            traceback.print_exc()


def _other_thread() -> threading.Thread | None:
    ours = (threading.current_thread(), threading.main_thread())
    return next((it for it in threading.enumerate() if it.is_alive() and not it.daemon and it not in ours), None)


_prepare_worker()
# A new worker forgets the finalizers that it was born with.
multiprocessing.util.register_after_fork(_prepare_worker, _prepare_worker)
