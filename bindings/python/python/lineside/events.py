"""What a subscriber sees: one ordered sequence of messages and notices, in which a loss cannot be overlooked."""

from dataclasses import dataclass
from typing import Literal, TypeAlias

from ._native import Message as Message


class Epoch(int):
    """One life of a publisher: 64 random bits. It prints in hexadecimal, as in every other language and the command."""

    __slots__ = ()

    def __repr__(self) -> str:
        return f"{self:016x}"


@dataclass(frozen=True, slots=True)
class Notice:
    """Any event but a message. Each is about one life, or epoch, of one publisher."""

    publisher: str
    epoch: Epoch


@dataclass(frozen=True, slots=True)
class Loss(Notice):
    """Messages `first` to `last` of a stream will not be delivered. It comes where they would have come."""

    stream: str
    """It is ">" for topics whose names never arrived before their epoch ended."""
    first: int
    last: int | None
    """None if the publisher died, and anything from `first` on may have existed."""
    cause: Literal["expired", "publisher_gone"]
    """They grew older than the publisher's window, or the epoch ended and took its window with it."""


@dataclass(frozen=True, slots=True)
class NewEpoch(Notice):
    """A publisher has appeared or restarted. This precedes the first message of every epoch."""


@dataclass(frozen=True, slots=True)
class Silent(Notice):
    """A publisher can no longer be heard, so its topics may be stale rather than quiet."""


@dataclass(frozen=True, slots=True)
class Back(Notice):
    """A silent publisher is heard again, in the same epoch."""


@dataclass(frozen=True, slots=True)
class Closed(Notice):
    """A publisher has closed, and each of its messages has been delivered or reported lost."""


@dataclass(frozen=True, slots=True)
class NameConflict(Notice):
    """This epoch is alive at the same time as another of the same name. Their streams are kept apart."""


Event: TypeAlias = Message | Loss | NewEpoch | Silent | Back | Closed | NameConflict
