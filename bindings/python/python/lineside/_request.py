"""Sending a command to one publisher, and learning what came of it."""

import asyncio
import math
import os
import select
import time
from dataclasses import dataclass
from datetime import timedelta
from typing import Self, TypeAlias

from . import _native
from ._native import Request
from ._receiver import _LONGEST_WAIT_S, Span, seconds
from ._settings import FilePath, Setting, as_text
from .events import Epoch

_Payload: TypeAlias = bytes | bytearray | memoryview


@dataclass(frozen=True, slots=True)
class Reply:
    """A server's application was handed the request, once, and replied."""

    payload: bytes
    publisher: str
    epoch: Epoch


@dataclass(frozen=True, slots=True)
class NotDelivered:
    """No application was handed the request, or ever will be. It is safe to send again."""

    reason: str
    """One of "no_server", "busy", "expired", "ambiguous" and "forbidden"."""


@dataclass(frozen=True, slots=True)
class Unknown:
    """An application may have been handed the request, once, and may still be acting on it.

    None will be handed it from now on.
    """


Answer: TypeAlias = Reply | NotDelivered | Unknown


def _answer(kind: str, payload: bytes, publisher: str, epoch: int) -> Answer:
    if kind == "reply":
        return Reply(payload, publisher, Epoch(epoch))
    return Unknown() if kind == "unknown" else NotDelivered(kind)


async def _until_readable(descriptor: int) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        loop.remove_reader(descriptor)


class Caller:
    """Sends requests to the publishers that serve them. It is no publisher, and nobody notices its death.

    Threads and tasks may share it. Keep it open, since a new one listens for a quarter of a second before it chooses
    a server.
    """

    def __init__(self, *, config: FilePath | None = None, **settings: Setting) -> None:
        self._native = _native.Caller(config, as_text(settings))

    def request(self, topic: str, payload: _Payload, timeout: Span) -> Answer:
        """Sends a request, and waits for what comes of it. It is handed over at most once, and not after `timeout`.

        Other threads run meanwhile. After Ctrl-C, the request may still be handed over until its deadline.

        Raises:
            ValueError: the topic is malformed, the payload is longer than MAX_REQUEST_BYTES, the timeout is negative
                or not finite, or this is closed. Nothing was sent.
        """
        call = self._start(topic, payload, timeout, has_pipe=False)
        try:
            while not (parts := call.wait(_LONGEST_WAIT_S)):
                pass
            return _answer(*parts)
        finally:
            call.close()

    async def request_async(self, topic: str, payload: _Payload, timeout: Span) -> Answer:
        """Like `request`, for asyncio. If it is cancelled, the request may still be handed over until its deadline."""
        call = self._start(topic, payload, timeout, has_pipe=True)
        try:
            while True:
                await _until_readable(call.fileno())
                if parts := call.wait(0):
                    return _answer(*parts)
        finally:
            call.close()

    def _start(self, topic: str, payload: _Payload, timeout: Span, *, has_pipe: bool) -> _native.Call:
        if not 0 <= seconds(timeout) < timedelta.max.total_seconds():
            raise ValueError(f"timeout must be finite and not negative, not {timeout}")
        return self._native.start(topic, payload, timedelta(seconds=seconds(timeout)), has_pipe)

    def close(self) -> None:
        """Takes no more requests. Those that are under way still get their answers. It may be repeated."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()


class Server:
    """Takes the requests for some topics. `Publisher.serve` opens one.

    Loop over it with `for` or `async for`, which end when it or its publisher is closed. Threads and tasks may share
    it, and each request goes to one of them. Act on a request at once, or look at its `time_left` first.
    If it is collected, it takes no more requests, and those that it has handed over can still be answered.
    """

    def __init__(self, native: _native.Server, publisher: object) -> None:
        self._native = native
        self._publisher = publisher  # It would close if it were collected.

    def receive(self, timeout: Span | None = None) -> Request | None:
        """Hands over the next request, or waits up to `timeout` for one, or for ever. It is None once this is closed."""
        deadline = math.inf if timeout is None else time.monotonic() + seconds(timeout)
        while True:
            for request in self._native:
                return request
            if self._native.is_closed or not (left := deadline - time.monotonic()) > 0:
                return None
            watch = select.poll()
            watch.register(self.fileno(), select.POLLIN)
            watch.poll(min(left, _LONGEST_WAIT_S) * 1000)

    async def receive_async(self) -> Request | None:
        """Like `receive`, for asyncio. Limit the wait with `asyncio.timeout`."""
        # In a flood there is always more, and the loop's other tasks must still get their turn.
        await asyncio.sleep(0)
        while True:
            for request in self._native:
                return request
            if self._native.is_closed:
                return None
            # A loop has one reader for each descriptor, so each task waits on a copy.
            descriptor = os.dup(self.fileno())
            try:
                await _until_readable(descriptor)
            finally:
                os.close(descriptor)

    def fileno(self) -> int:
        """A descriptor for another event loop. Whenever it is readable, call `receive(0)`. Do not read or close it."""
        return self._native.fileno()

    def counters(self) -> dict[str, int]:
        """How many requests have been `delivered`, or refused as `busy` or `expired`, and how many `callers` it has."""
        return self._native.counters()

    def close(self) -> None:
        """Refuses the requests that wait, and stays for up to a second while the others get their replies."""
        self._native.close()

    async def aclose(self) -> None:
        """Like `close`, but the loop's other tasks run meanwhile."""
        await asyncio.to_thread(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.aclose()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Request:
        if request := self.receive():
            return request
        raise StopIteration

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Request:
        if request := await self.receive_async():
            return request
        raise StopAsyncIteration
