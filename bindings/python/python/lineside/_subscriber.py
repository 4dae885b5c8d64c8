import asyncio
import math
import os
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from datetime import timedelta
from typing import Self, TypeAlias

from . import _native
from ._settings import FilePath, Setting, as_text
from .events import Event

# A long wait is made of short ones, between which other threads may subscribe or close.
_LONGEST_WAIT_S = 0.02

Span: TypeAlias = timedelta | float
"""A length of time. A bare number is of seconds."""


def _seconds(span: Span) -> float:
    return span.total_seconds() if isinstance(span, timedelta) else span


@dataclass(frozen=True, slots=True)
class Freshness:
    """How live the picture of a topic is."""

    lag: timedelta
    """Everything published up to this long ago has been handed over, or named in a loss."""
    is_behind: bool
    """Whether that is `behind_after` or more."""


class Subscriber:
    """Receives one ordered sequence of messages and notices.

    Take them singly, with `for` or `async for`, or in batches, with `poll` or `poll_async`. These may be mixed, and
    leaving a loop or cancelling a task loses nothing. Iteration ends when the subscriber is closed.

    It receives only while events are being taken. A program that stops is like a paused one: it troubles nobody else,
    and later gets all that is still in the publishers' windows. One thread or task at a time may take events, and any
    may subscribe, unsubscribe or close. It cannot be used in the child of a fork.
    """

    def __init__(self, *patterns: str, config: FilePath | None = None, **settings: Setting) -> None:
        """Joins the bus, and subscribes to each of `patterns`."""
        self._native = _native.Subscriber(config, as_text(settings))
        self._received: deque[Event] = deque()
        self._is_closed = False
        self._wake_task: Callable[[], object] | None = None
        for pattern in patterns:
            self.subscribe(pattern)

    def subscribe(self, pattern: str, *, rewind: Span = 0) -> int:
        """Asks for everything published on the matching topics from now on, or from up to `rewind` ago.

        In a pattern, `*` stands for one token and a final `>` for one or more. Returns an id for `unsubscribe`.
        """
        return self._native.subscribe(pattern, timedelta(seconds=_seconds(rewind)))

    def unsubscribe(self, subscription: int) -> bool:
        """Ends a subscription, and says whether it existed. A batch that iteration has begun is still finished.

        A subscriber that is behind still gets what was published before the call, or notices for it.
        """
        return self._native.unsubscribe(subscription)

    def poll(self, timeout: Span | None = None) -> list[Event]:
        """Returns the next events, waiting up to `timeout` for the first, or for ever.

        The list is empty if the time ran out or the subscriber was closed meanwhile. Other threads run while it waits.
        """
        self._wait(None if timeout is None else _seconds(timeout))
        return self._take_all()

    async def poll_async(self) -> list[Event]:
        """Like `poll`, for asyncio. Limit the wait with `asyncio.timeout`."""
        await self._wait_async()
        return self._take_all()

    def freshness(self, pattern: str) -> Freshness | None:
        """How live the picture is of a topic, or of the worst that matches a pattern. The lag grows between polls.

        It is None if no publisher is known to have such a topic, or none is subscribed to. Any thread may ask.
        """
        found = self._native.freshness(pattern)
        return None if found is None else Freshness(*found)

    def fileno(self) -> int:
        """A descriptor for another event loop. Whenever it is readable, call `poll(0)`. Do not read or close it."""
        return self._native.fileno()

    def counters(self) -> dict[str, int]:
        """What has happened so far, under the names that `lineside stat` uses."""
        return self._native.counters()

    def close(self) -> None:
        """Leaves the bus. It may be repeated."""
        self._is_closed = True
        if wake_task := self._wake_task:
            wake_task()
        self._native.close()
        self._received.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        if not self._received and not self._is_closed:
            self._wait(None)
        try:
            return self._received.popleft()
        except IndexError:
            raise StopIteration from None

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        if not self._received and not self._is_closed:
            await self._wait_async()
        try:
            return self._received.popleft()
        except IndexError:
            raise StopAsyncIteration from None

    def _take_all(self) -> list[Event]:
        events = [*self._received]
        self._received.clear()
        return events

    def _wait(self, timeout: float | None) -> None:
        self._require_open()
        left = math.inf if timeout is None else timeout
        deadline = time.monotonic() + left
        while not self._received and not self._is_closed:
            self._receive(min(left, _LONGEST_WAIT_S))
            if (left := deadline - time.monotonic()) <= 0:
                break

    async def _wait_async(self) -> None:
        self._require_open()
        # On a busy bus there is always more, and the loop's other tasks must still get their turn.
        await asyncio.sleep(0)
        if not self._received:
            self._receive(0)
        while not self._received and not self._is_closed:
            await self._until_readable()
            self._receive(0)

    async def _until_readable(self) -> None:
        if self._wake_task:
            raise RuntimeError("another task is already waiting for this subscriber's events")
        loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
        # The loop gets a copy, which stays valid if the subscriber is closed meanwhile.
        descriptor = os.dup(self.fileno())
        try:
            loop.add_reader(descriptor, is_ready.set)
            self._wake_task = lambda: loop.call_soon_threadsafe(is_ready.set)
            if not self._is_closed:
                await is_ready.wait()
        finally:
            self._wake_task = None
            loop.remove_reader(descriptor)
            os.close(descriptor)

    def _receive(self, timeout: float) -> None:
        try:
            self._native.poll_into(self._received, timeout)
        except ValueError:
            if not self._is_closed:
                raise

    def _require_open(self) -> None:
        if self._is_closed:
            raise ValueError("operation on a closed subscriber")
