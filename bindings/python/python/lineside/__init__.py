"""A publish/subscribe bus on reliable IP multicast, with no broker and nothing to start first.

Open a `Publisher` or a `Subscriber`, or for keyed state a `LiveMap` or a `Watcher`. All read their settings from the
file `config` (by default $LINESIDE_CONFIG, or /etc/lineside.toml if it exists), then from the LINESIDE_* variables,
then from their keywords, such as `window="30s"`.

A bad topic, name or setting raises ValueError, and a failed system call OSError. Lost messages are not errors: they
are events. Warnings, such as a socket buffer that is too small, go to standard error.
"""

from . import _native
from ._native import MAX_MESSAGE_BYTES
from ._publisher import Publisher, StateFullError, WindowFullError
from ._state import Entry, LiveMap, Status, Watcher
from ._subscriber import Freshness, Subscriber
from .events import (
    Back,
    Behind,
    Blackout,
    Closed,
    Current,
    Deaf,
    Disagreement,
    Epoch,
    Event,
    Hearing,
    Loss,
    Message,
    Multicast,
    NameConflict,
    NewEpoch,
    Notice,
    OtherFormat,
    OverBudget,
    PathDown,
    PathUp,
    PublisherNotice,
    Silent,
    SpareBack,
    SpareLost,
    Unicast,
)
from .updates import (
    Delete,
    Fresh,
    InStep,
    MemberBack,
    MemberDiffers,
    MemberLost,
    OutOfDate,
    Put,
    Removed,
    Stale,
    StreamUpdate,
    Synced,
    Unreadable,
    Unsynced,
    Update,
)

__version__ = _native.VERSION
__all__ = [
    "MAX_MESSAGE_BYTES",
    "Back",
    "Behind",
    "Blackout",
    "Closed",
    "Current",
    "Deaf",
    "Delete",
    "Disagreement",
    "Entry",
    "Epoch",
    "Event",
    "Fresh",
    "Freshness",
    "Hearing",
    "InStep",
    "LiveMap",
    "Loss",
    "MemberBack",
    "MemberDiffers",
    "MemberLost",
    "Message",
    "Multicast",
    "NameConflict",
    "NewEpoch",
    "Notice",
    "OtherFormat",
    "OutOfDate",
    "OverBudget",
    "PathDown",
    "PathUp",
    "Publisher",
    "PublisherNotice",
    "Put",
    "Removed",
    "Silent",
    "SpareBack",
    "SpareLost",
    "Stale",
    "StateFullError",
    "Status",
    "StreamUpdate",
    "Subscriber",
    "Synced",
    "Unicast",
    "Unreadable",
    "Unsynced",
    "Update",
    "Watcher",
    "WindowFullError",
]
