"""Resuming from a bookmark, out of publishers' histories."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Self

from . import _native
from ._receiver import _LONGEST_WAIT_S, Span, seconds
from ._settings import FilePath, Setting, as_text
from .events import Event

_ASYNC_LOOK_EVERY_S = 0.002


@dataclass(frozen=True, slots=True)
class HistoryProgress:
    """How far a publisher's history has got.

    A plain publisher's positions count the messages, changes and retirements of its epoch, from 1. A member's are its
    numbers.
    """

    published: int
    """The position of the last that was published."""
    on_disk: int
    """Everything up to this position survives a loss of power. It never passes one that was dropped."""
    waiting: int
    """How many positions are waiting for the disk."""
    dropped: int
    """How many have been dropped from the history, because the disk was too slow or full for too long."""


# A signal's handler may raise after a native call or a backward jump. So none comes between taking an event and returning it.
class DurableSubscriber:
    """A subscriber that can stop, and go on later from where it was.

    It reads what it has missed from the publishers' histories, and then joins their live messages. Each message after
    its bookmark comes once and in order, or is named in a Loss. Its topics are Behind until it has caught up.

    Take events with `for`, `async for` or `next_event`, in one thread or task at a time. Iteration ends when it is
    closed, which any thread may do. It cannot be used in the child of a fork.
    """

    def __init__(
        self,
        *patterns: str,
        bookmark_file: FilePath | None = None,
        bookmark: str | None = None,
        since: datetime | Span | None = None,
        config: FilePath | None = None,
        **settings: Setting,
    ) -> None:
        """Begins at the first of these that there is: the bookmark in `bookmark_file`, `bookmark`, `since`, and now.

        `since` is a time, or a length of time ago. A `bookmark_file` is written at once. A bookmark must be of the same
        patterns. One that is damaged raises ValueError, and its file is left as it is.
        """
        since_1970 = None
        if since is not None:
            moment = since.timestamp() if isinstance(since, datetime) else time.time() - seconds(since)
            since_1970 = timedelta(seconds=max(moment, 0))
        self._is_closed = False
        self._native = _native.DurableSubscriber(
            patterns, bookmark_file, bookmark, since_1970, config, as_text(settings)
        )

    def next_event(self, timeout: Span | None = None) -> Event | None:
        """The next event, or None if the time runs out or it is closed. By default it waits for as long as it takes."""
        left_s = math.inf if timeout is None else seconds(timeout)
        deadline = time.monotonic() + left_s
        while not self._is_closed:
            for event in self._native.within(min(left_s, _LONGEST_WAIT_S)):
                return event
            if (left_s := deadline - time.monotonic()) <= 0:
                break
        return None

    def bookmark(self) -> str:
        """The place just after the last event that has been taken, as one line of text.

        Store it together with whatever those events have changed, and each message then takes effect exactly once.
        """
        return self._native.bookmark()

    def save(self) -> None:
        """Replaces the bookmark in `bookmark_file`, and waits for the disk.

        After a crash, the events since the last call come again. Call it only once the last event has been dealt with.
        """
        self._native.save()

    def close(self) -> None:
        """Leaves the bus. It saves nothing, and may be repeated."""
        self._is_closed = True
        self._native.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        if (event := self.next_event()) is None:
            raise StopIteration
        return event

    async def __aiter__(self) -> AsyncIterator[Event]:
        yield_at = 0.0
        while not self._is_closed:
            if (event := self.next_event(0)) is None:
                await asyncio.sleep(_ASYNC_LOOK_EVERY_S)
                continue
            yield event
            if time.monotonic() >= yield_at:
                await asyncio.sleep(0)
                yield_at = time.monotonic() + _ASYNC_LOOK_EVERY_S

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
