from dataclasses import dataclass
from datetime import timedelta

from . import _native
from ._receiver import Receiver, Span, seconds
from ._settings import FilePath, Setting, as_text
from .events import Event


@dataclass(frozen=True, slots=True)
class Freshness:
    """How live the picture of a topic is."""

    lag: timedelta
    """Everything published up to this long ago has been handed over, or named in a loss."""
    is_behind: bool
    """Whether that is `behind_after` or more."""


class Subscriber(Receiver[Event]):
    """Receives one ordered sequence of messages and notices.

    Take them singly, with `for` or `async for`, or in batches, with `poll` or `poll_async`. These may be mixed, and
    leaving a loop or cancelling a task loses nothing. Iteration ends when the subscriber is closed.

    While the program is away, a native thread that never needs the interpreter lock reads on. Events wait for a window,
    and after that become loss notices. One thread or task at a time may take events, and any may subscribe,
    unsubscribe or close. It cannot be used in the child of a fork.
    """

    def __init__(
        self, *patterns: str, max_age: Span | None = None, config: FilePath | None = None, **settings: Setting
    ) -> None:
        """Joins the bus, and subscribes to each of `patterns`, with any `max_age`."""
        self._native = _native.Subscriber(config, as_text(settings))
        super().__init__(self._native)
        for pattern in patterns:
            self.subscribe(pattern, max_age=max_age)

    def subscribe(self, pattern: str, *, rewind: Span = 0, max_age: Span | None = None) -> int:
        """Asks for everything published on the matching topics from now on, or from up to `rewind` ago.

        In a pattern, `*` stands for one token and a final `>` for one or more. Returns an id for `unsubscribe`.

        With `max_age`, which is at least 10 ms, no message is older when it is handed over. What cannot come within it
        is named in a Loss, as "too_old", and is not fetched. Of the subscriptions to a topic, the most patient counts.
        """
        if max_age is None:
            return self._native.subscribe(pattern, timedelta(seconds=seconds(rewind)))
        if rewind:
            raise ValueError("a subscription can have a rewind or a max_age, and not both")
        return self._native.subscribe_within(pattern, timedelta(seconds=seconds(max_age)))

    def unsubscribe(self, subscription: int) -> bool:
        """Ends a subscription, and says whether it existed. A batch that iteration has begun is still finished.

        Delivery stops here. A topic that was behind gets one open Loss, as "unsubscribed", for what was still to come.
        """
        return self._native.unsubscribe(subscription)

    def freshness(self, pattern: str) -> Freshness | None:
        """How live the picture is of a topic, or of the worst that matches a pattern. The lag grows while events wait.

        It is None if no publisher is known to have such a topic, or none is subscribed to. Any thread may ask.
        """
        found = self._native.freshness(pattern)
        return None if found is None else Freshness(*found)
