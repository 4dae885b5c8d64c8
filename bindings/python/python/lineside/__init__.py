"""A publish/subscribe bus on reliable IP multicast, with no broker and nothing to start first.

Open a `Publisher` or a `Subscriber`. Both read their settings from the file `config` (by default $LINESIDE_CONFIG, or
/etc/lineside.toml if it exists), then from the LINESIDE_* variables, then from their keywords, such as `window="30s"`.

A bad topic, name or setting raises ValueError, and a failed system call OSError. Lost messages are not errors: they
are events. Warnings, such as a socket buffer that is too small, go to standard error.
"""

import os

from . import _native
from ._native import MAX_MESSAGE_BYTES
from ._publisher import Publisher, WindowFullError
from ._subscriber import Freshness, Subscriber
from .events import (
    Back,
    Behind,
    Closed,
    Current,
    Deaf,
    Epoch,
    Event,
    Hearing,
    Loss,
    Message,
    Multicast,
    NameConflict,
    NewEpoch,
    Notice,
    OverBudget,
    PublisherNotice,
    Silent,
    Unicast,
)

__version__ = _native.VERSION
__all__ = [
    "MAX_MESSAGE_BYTES",
    "Back",
    "Behind",
    "Closed",
    "Current",
    "Deaf",
    "Epoch",
    "Event",
    "Freshness",
    "Hearing",
    "Loss",
    "Message",
    "Multicast",
    "NameConflict",
    "NewEpoch",
    "Notice",
    "OverBudget",
    "Publisher",
    "PublisherNotice",
    "Silent",
    "Subscriber",
    "Unicast",
    "WindowFullError",
]

os.register_at_fork(after_in_child=_native.note_fork)
