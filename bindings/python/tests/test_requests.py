"""Request and reply."""

import asyncio
import os
import threading
from datetime import timedelta

import pytest

import lineside
from lineside import Caller, NotDelivered, Reply, Unknown

LONG = 60


def test_a_request_gets_each_kind_of_answer(publisher: lineside.Publisher) -> None:
    def serve(server: lineside.Server) -> None:
        for request in server:
            assert request.time_left > timedelta(0) and request.caller[0] == "127.0.0.1"
            if request.topic == "route.north":
                request.reply(request.payload[::-1])
            else:
                request.abandon()

    longest = os.urandom(lineside.MAX_REQUEST_BYTES)
    with Caller() as caller:
        assert caller.request("route.north", b"R17", 0.01) == NotDelivered("no_server")
        server = publisher.serve("route.*", "alarm.ack")
        thread = threading.Thread(target=serve, args=[server])
        thread.start()
        for payload in [b"", b"R17", longest]:
            assert caller.request("route.north", payload, LONG) == Reply(payload[::-1], "north", publisher.epoch)
        assert caller.request("alarm.ack", bytearray(b"A1"), timedelta(seconds=LONG)) == Unknown()
        assert server.counters()["delivered"] == 4
        publisher.close()
        thread.join()


def test_bad_arguments_are_refused_at_once(publisher: lineside.Publisher) -> None:
    with Caller() as caller:
        for topic, size, timeout in [("a.*", 1, 1), ("a", 65537, 1), ("a", 1, -1), ("a", 1, float("nan"))]:
            with pytest.raises(ValueError):
                caller.request(topic, bytes(size), timeout)
    with pytest.raises(ValueError, match="closed"):
        caller.request("a", b"", 1)
    for patterns in [[], ["a..b"], ["a" * 150, "b" * 150]]:
        with pytest.raises(ValueError):
            publisher.serve(*patterns)


def test_tasks_share_a_caller_and_a_server(publisher: lineside.Publisher) -> None:
    async def serve(server: lineside.Server) -> None:
        async for request in server:
            await asyncio.sleep(0)
            request.reply(request.payload)

    async def main() -> None:
        async with Caller() as caller, asyncio.TaskGroup() as tasks, publisher.serve("echo") as server:
            for _ in range(3):
                tasks.create_task(serve(server))
            payloads = [str(n).encode() for n in range(100)]
            answers = await asyncio.gather(*(caller.request_async("echo", it, LONG) for it in payloads))
            assert answers == [Reply(it, "north", publisher.epoch) for it in payloads]

    asyncio.run(main())


def test_a_cancelled_request_frees_its_place_and_too_many_are_refused() -> None:
    async def main() -> None:
        async with Caller() as caller:
            waiting = [asyncio.create_task(caller.request_async("nobody", b"", LONG)) for _ in range(256)]
            await asyncio.sleep(0)
            assert await caller.request_async("nobody", b"", LONG) == NotDelivered("busy")
            for task in waiting:
                task.cancel()
            await asyncio.wait(waiting)
            assert await caller.request_async("nobody", b"", 0.01) == NotDelivered("no_server")

    asyncio.run(main())


def test_the_child_of_a_fork_gets_errors_and_leaves_its_parent_alone(publisher: lineside.Publisher) -> None:
    with Caller() as caller, publisher.serve("echo") as server:
        if (child := os.fork()) == 0:
            refused = 0
            for call in [lambda: caller.request("echo", b"", 1), lambda: server.receive(0)]:
                try:
                    call()
                except RuntimeError:
                    refused += 1
            caller.close()
            server.close()
            os._exit(refused)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 2
        threading.Thread(target=lambda: next(server).reply(b"here")).start()
        assert caller.request("echo", b"", LONG) == Reply(b"here", "north", publisher.epoch)
