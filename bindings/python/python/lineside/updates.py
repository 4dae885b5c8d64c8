"""What a watcher sees of keyed state: the steps that keep a picture equal to its publishers'."""

from dataclasses import dataclass, field

from .events import Epoch


@dataclass(frozen=True, slots=True, kw_only=True)
class Update:
    """The next thing to do to a picture of the state. Later versions add kinds, so pass over any that you do not know."""

    watch: int
    """Watches that overlap are each told everything."""


@dataclass(frozen=True, slots=True)
class StreamUpdate(Update):
    """An update to one publisher's topic. File keys under those two: after a restart only the differences are told."""

    publisher: str
    topic: str
    epoch: Epoch = field(kw_only=True)


@dataclass(frozen=True, slots=True)
class Put(StreamUpdate):
    """A key has this value."""

    key: str
    value: bytes
    seq: int | None
    """The change's number, or None if this is one step of several to a whole state."""


@dataclass(frozen=True, slots=True)
class Delete(StreamUpdate):
    """A key is gone."""

    key: str
    seq: int | None


@dataclass(frozen=True, slots=True)
class InStep(StreamUpdate):
    """The updates so far add up to exactly what the publisher had after change `seq`. Each numbered one keeps it so."""

    seq: int


@dataclass(frozen=True, slots=True)
class OutOfDate(StreamUpdate):
    """Changes have been missed. The keys keep their last values, until the differences are told and then `InStep`."""

    cause: str
    """Why: "loss" beyond the publisher's window, "epoch_ended" or "retired". Later versions add causes."""


@dataclass(frozen=True, slots=True)
class Removed(StreamUpdate):
    """The stream is no more, and its keys have been deleted: its publisher came back without it, or was forgotten."""


@dataclass(frozen=True, slots=True)
class Stale(StreamUpdate):
    """The stream cannot be shown to be within `behind_after` of the present. This and `Fresh` overtake the rest."""


@dataclass(frozen=True, slots=True)
class Fresh(StreamUpdate):
    """A stream is no longer stale. Every stream begins so."""


@dataclass(frozen=True, slots=True)
class Synced(Update):
    """Every stream of the watch is in step. It is told again if its publishers change."""

    publishers: tuple[str, ...]
    """All that it covers, which may be none."""


@dataclass(frozen=True, slots=True)
class Unsynced(Update):
    """The watch is no longer complete."""


@dataclass(frozen=True, slots=True)
class Unreadable(Update):
    """A publisher that the watch may need speaks another wire format, so none of its keys can be had."""

    publisher: str


@dataclass(frozen=True, slots=True)
class MemberLost(Update):
    """A member of one of the watch's feeds is no longer live. Another is."""

    member: str


@dataclass(frozen=True, slots=True)
class MemberBack(Update):
    """A member of that name is live again."""

    member: str


@dataclass(frozen=True, slots=True)
class MemberDiffers(Update):
    """After the change numbered `seq`, this member's keys were not another's."""

    member: str
    topic: str
    seq: int


@dataclass(frozen=True, slots=True)
class Offender(Update):
    """`publishers_file` does not let this publisher, on this host, publish a watched topic. It is told once."""

    publisher: str
    host: str
    topic: str


@dataclass(frozen=True, slots=True)
class LanDown(Update):
    """One of two LANs no longer joins this desk and a publisher well. Nothing is lost while the other does."""

    publisher: str
    interface: str
    cause: str
    """As in `PathDown`."""


@dataclass(frozen=True, slots=True)
class LanUp(Update):
    """That path works again."""

    publisher: str
    interface: str
