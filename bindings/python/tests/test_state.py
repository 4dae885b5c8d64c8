import asyncio
import pickle
import time

import pytest

from lineside import (
    Delete,
    Fresh,
    LiveMap,
    OutOfDate,
    Publisher,
    Put,
    Removed,
    Stale,
    StateFullError,
    Synced,
    Update,
    Watcher,
)


def test_a_refused_put_changes_nothing() -> None:
    with Publisher("north", state_bytes="1KiB") as publisher, LiveMap("signal.>", expect=["north"]) as live:
        publisher.put("signal.north", "N17", memoryview(b"clear"))
        with pytest.raises(StateFullError):
            publisher.put("signal.north", "N17", bytes(2000))
        with pytest.raises(ValueError):
            publisher.put("signal.north", "", b"clear")
        with pytest.raises(ValueError):
            publisher.publish("signal.north", b"clear")
        with pytest.raises(TimeoutError, match="north"):
            live.wait_until_complete(0.3)
        assert ("signal.north", "N17") not in live, "nothing is given until it is marked complete"
        publisher.mark_complete()
        live.wait_until_complete()
        assert live["signal.north", "N17"].value == b"clear" and [*live] == [("signal.north", "N17")]
        with pytest.raises(KeyError):
            live["signal.north", "N19"]


def test_a_stray_publisher_is_left_out_of_a_watch_that_names_another_and_disputed_in_one_that_does_not() -> None:
    with Publisher("north") as north, Publisher("desk-17") as stray:
        for publisher, aspect in ((north, b"danger"), (stray, b"clear")):
            publisher.put("signal.north", "N17", aspect)
            publisher.mark_complete()
        with LiveMap("signal.>", expect=["north"]) as named, LiveMap("signal.>") as live:
            named.wait_until_complete()
            while [(it.is_live, it.is_disputed) for it in live.entries()] != [(False, True)] * 2:
                time.sleep(0.001)
            assert [(it.value, it.is_disputed) for it in named.entries()] == [(b"danger", False)]


def test_a_topic_that_was_used_without_state_cannot_be_declared_to_keep_it(publisher: Publisher) -> None:
    publisher.publish("signal.north", b"clear")
    publisher.declare_stream("points", ["points.north"])
    for topic in ("signal.north", "points.north"):
        with pytest.raises(ValueError, match=topic):
            publisher.declare_state(topic)
    publisher.put("train.north", "1A23", b"platform 1")
    publisher.declare_state("train.north")


def test_a_slow_reader_gets_only_the_latest_value(publisher: Publisher) -> None:
    publisher.declare_state("train.north")
    publisher.mark_complete()
    with LiveMap("train.>", expect=["north"]) as live:
        live.wait_until_complete()
        for metres in range(100):
            publisher.put("train.north", "1A23", b"%d" % metres)
        while not (entry := live.get("train.north", "1A23")) or entry.value != b"99":
            pass
        assert [it.value for it in asyncio.run(live.changes_async()) if isinstance(it, Put)] == [b"99"]


def test_changes_that_were_interrupted_are_not_the_last_word(publisher: Publisher) -> None:
    publisher.put("signal.north", "N17", b"clear")
    publisher.mark_complete()
    with LiveMap("signal.>", expect=["north"]) as live:
        live.wait_until_complete()
        assert live._gather()  # As far as a call comes before a signal's handler raises.
        publisher.put("signal.north", "N17", b"danger")
        while live["signal.north", "N17"].value != b"danger":
            pass
        assert [it.value for it in live.changes(0) if isinstance(it, Put)][-1] == b"danger"


@pytest.mark.parametrize("changes_watches", [False, True])
def test_a_watcher_that_turns_slow_is_told_before_its_next_update(publisher: Publisher, changes_watches: bool) -> None:
    publisher.declare_state("train.north")
    publisher.mark_complete()
    with Watcher("train.>", expect=["north"]) as watcher:
        next(it for it in watcher if isinstance(it, Synced))
        for metres in range(200):
            publisher.put("train.north", "1A23", bytes([metres]))
        values, is_stale = bytearray(), False
        while len(values) < 200:
            update = next(watcher)
            if isinstance(update, Stale | Fresh):
                is_stale = isinstance(update, Stale)
            elif isinstance(update, Put):
                assert is_stale or len(values) < 3
                values += update.value
                if len(values) == 3:
                    if changes_watches:
                        watcher.unwatch(watcher.watch("another"))
                    time.sleep(0.3)
        assert values == bytes(range(200))


def test_a_watcher_with_two_readers_loses_nothing_when_they_turn_slow(publisher: Publisher) -> None:
    async def read(watcher: Watcher) -> list[Update]:
        waiting = asyncio.create_task(anext(watcher))
        await asyncio.sleep(0.05)
        for metres in range(200):
            publisher.put("train.north", "1A23", bytes([metres]))
        time.sleep(0.05)  # noqa: ASYNC251 (the waiting task must not run meanwhile)
        # This begins a batch, and the task then wakes to find the rest of it.
        return [next(it for it in watcher if isinstance(it, Put)), await waiting]

    publisher.declare_state("train.north")
    publisher.mark_complete()
    with Watcher("train.>", expect=["north"]) as watcher:
        next(it for it in watcher if isinstance(it, Synced))
        values = bytearray().join(it.value for it in asyncio.run(read(watcher)) if isinstance(it, Put))
        time.sleep(0.05)
        while values[-1] != 199:
            values += next(it.value for it in watcher if isinstance(it, Put))
        assert values == bytes(range(200))


def test_a_closed_publishers_keys_stay_until_it_is_forgotten(publisher: Publisher) -> None:
    publisher.put("signal.north", "N17", b"clear")
    publisher.mark_complete()

    async def until(watcher: Watcher, kind: type[Update]) -> list[Update]:
        updates = [await anext(watcher)]
        while not isinstance(updates[-1], kind):
            updates.append(await anext(watcher))
        return updates

    with Watcher("signal.>", expect=["north"]) as watcher:
        updates = asyncio.run(until(watcher, Synced))
        put = Put("north", "signal.north", "N17", b"clear", None, watch=updates[0].watch, epoch=publisher.epoch)
        assert put in pickle.loads(pickle.dumps(updates))
        publisher.close()
        assert next(it for it in watcher if isinstance(it, OutOfDate)).cause == "epoch_ended"
        assert watcher.status().waiting_for == ["north"]
        watcher.forget("north")
        assert [it.key for it in asyncio.run(until(watcher, Removed)) if isinstance(it, Delete)] == ["N17"]


def test_a_refused_first_use_of_a_topic_does_not_declare_it() -> None:
    with Publisher("north", state_bytes="1KiB") as publisher:
        for key, size, number in ("N17", 2000, None), ("N17", 1 << 20, None), ("", 1, None), ("N17", 1, 1):
            with pytest.raises(StateFullError if size == 2000 else ValueError):
                publisher.put("signal.north", key, bytes(size), number=number)
        with pytest.raises(ValueError):
            publisher.delete("signal.north", "")
        with pytest.raises(ValueError):
            publisher.publish("signal.north", bytes(2 << 20))
        assert not publisher.retire("signal.north")


def test_other_tasks_run_while_a_coroutine_reads_a_large_state() -> None:
    async def longest_turn(watcher: Watcher) -> int:
        other, turns = asyncio.create_task(asyncio.sleep(0)), [0]
        async for update in watcher:
            if other.done():
                other = asyncio.create_task(asyncio.sleep(0))
                turns.append(0)
            turns[-1] += isinstance(update, Put)
            if sum(turns) == 5000:
                break
        return max(turns)

    with Publisher("planner") as publisher:
        for key in range(5000):
            publisher.put("timetable", str(key), b"")
        publisher.mark_complete()
        with Watcher("timetable") as watcher:
            assert asyncio.run(longest_turn(watcher)) < 1000
