"""What a subscriber sees: one ordered sequence of messages and notices, in which a loss cannot be overlooked."""

from dataclasses import dataclass
from datetime import timedelta
from typing import TypeAlias

from ._native import Message as Message  # noqa: PLC0414 (the alias exports it to type checkers)


class Epoch(int):
    """One life of a publisher: 64 random bits. It prints in hexadecimal, as in every other language and the command."""

    __slots__ = ()

    def __repr__(self) -> str:
        return f"{self:016x}"


@dataclass(frozen=True, slots=True)
class Notice:
    """Any event but a message. Later versions add kinds, so pass over any that you do not know."""


@dataclass(frozen=True, slots=True)
class PublisherNotice(Notice):
    """A notice about one life, or epoch, of one publisher."""

    publisher: str
    epoch: Epoch


@dataclass(frozen=True, slots=True)
class Loss(PublisherNotice):
    """Messages `first` to `last` of a stream will not be delivered. It comes where they would have come."""

    stream: str
    """It is ">" for topics that the publisher may have had, and whose names never arrived."""
    first: int
    last: int | None
    """None if anything from `first` on may be lost, as when the publisher has died."""
    cause: str
    """Why: "expired" from the publisher's window, "publisher_gone" with it, or "overtaken" by later messages before a
    rewind asked for them, or before a frozen clock was found to have hidden them. With "no_member", no member of the
    feed has published them. With "too_old", they were not shown to be young. With "refused", `publishers_file` has
    changed, and does not or did not let the publisher publish them. With "unsubscribed", the topic was dropped while it
    was behind. With "overdue", the stream cannot be shown to be within a window of the present, and may yet go on.
    With "overloaded", the subscriber could not catch up, and has given up its backlog. Later versions add causes."""
    topic: str | None = None
    """If present, only this topic's messages in the range are meant. Only "overtaken", "refused" and "unsubscribed"
    can have one."""


@dataclass(frozen=True, slots=True)
class NewEpoch(PublisherNotice):
    """A publisher has appeared or restarted. This precedes the first message of every epoch."""


@dataclass(frozen=True, slots=True)
class Silent(PublisherNotice):
    """A publisher can no longer be heard, so its topics may be stale rather than quiet."""


@dataclass(frozen=True, slots=True)
class Back(PublisherNotice):
    """A silent publisher is heard again, in the same epoch."""


@dataclass(frozen=True, slots=True)
class Closed(PublisherNotice):
    """A publisher has closed, and each of its messages has been delivered or reported lost."""


@dataclass(frozen=True, slots=True)
class NameConflict(PublisherNotice):
    """This epoch is alive at the same time as another of the same name. Their streams are kept apart."""


@dataclass(frozen=True, slots=True)
class OtherFormat(PublisherNotice):
    """A publisher speaks another wire format, so nothing of it is delivered, and ">" is behind while it is heard."""


@dataclass(frozen=True, slots=True)
class Unicast(PublisherNotice):
    """A publisher's multicast does not arrive, or its long datagrams do not, so it sends copies. This is the slow path."""


@dataclass(frozen=True, slots=True)
class OverBudget(PublisherNotice):
    """A publisher's multicast does not arrive, and its unicast_budget is spent. Nothing comes until either changes."""


@dataclass(frozen=True, slots=True)
class Multicast(PublisherNotice):
    """A publisher is heard by multicast again, after Unicast or OverBudget."""


@dataclass(frozen=True, slots=True)
class Behind(Notice):
    """The picture of a topic may be stale. This and the three kinds below overtake any messages that are waiting."""

    topic: str
    """It is ">" for topics whose names have not arrived, which could be any."""
    lag: timedelta
    """Everything up to this long ago has been handed over, which is `behind_after` or more."""


@dataclass(frozen=True, slots=True)
class Current(Notice):
    """A topic is no longer behind. Every topic begins so."""

    topic: str


@dataclass(frozen=True, slots=True)
class Deaf(Notice):
    """No publisher at all has been heard for half a second."""

    cause: str
    """Why: "no_publisher", or "other_key" if there is traffic under another key. Later versions add causes."""


@dataclass(frozen=True, slots=True)
class Hearing(Notice):
    """A deaf subscriber hears a publisher."""


@dataclass(frozen=True, slots=True)
class Blackout(Notice):
    """A spell has ended through which no known publisher lived.

    The bus may have been empty. But if this subscriber was cut off, a publisher that came and went meanwhile is lost,
    and no Loss can name it.
    """

    length: timedelta


@dataclass(frozen=True, slots=True)
class PathDown(PublisherNotice):
    """One of two LANs no longer joins this subscriber and a publisher well. Nothing is lost while the other does."""

    interface: str
    """One of the setting `interfaces`."""
    cause: str
    """It loses datagrams "inbound" or "outbound", or has a "lag" of over 10 ms. Later versions add causes."""


@dataclass(frozen=True, slots=True)
class PathUp(PublisherNotice):
    """A path works again, to the same publisher or to a later life of it."""

    interface: str


@dataclass(frozen=True, slots=True)
class SpareLost(PublisherNotice):
    """This member of a feed is no longer live. Another keeps the feed current."""


@dataclass(frozen=True, slots=True)
class SpareBack(PublisherNotice):
    """A member of that name is live again."""


@dataclass(frozen=True, slots=True)
class Disagreement(PublisherNotice):
    """This member's message differs from another's of the same number, which came first and was delivered."""

    topic: str
    seq: int


@dataclass(frozen=True, slots=True)
class Refused(PublisherNotice):
    """`publishers_file` does not let this publisher publish a subscribed topic. It comes once for a name and host."""

    host: str
    topic: str
    """The first such topic. Nothing of any is delivered."""


@dataclass(frozen=True, slots=True)
class Retired(PublisherNotice):
    """The publisher has retired a topic, and each of its messages has been delivered or reported lost."""

    topic: str
    seq: int = 0
    """The retirement's number, from a feed with members."""


# Not a union of the kinds, or a type checker would accept a `match` that the next version breaks.
Event: TypeAlias = Message | Notice
