"""The list that a poll returns: each item is judged as it is reached, and none that was reached ever changes."""

import copy
import gc
import json
import operator
import sys
import time
import tracemalloc
from collections.abc import Callable
from typing import Any

import pytest

from lineside import Behind, Current, Event, Fresh, Loss, Message, Publisher, Put, Stale, Subscriber, Synced, Watcher

# Longer than `behind_after`.
PAUSE_S = 0.3


def let_arrive(receiver: Subscriber | Watcher, messages: int, publish: Callable[[], int]) -> int:
    """Leaves that many messages waiting at least, and returns the last one's number."""
    for tries in range(1, 30):
        last = [publish() for _ in range(messages + 1)][-1]
        time.sleep(0.03 * tries)
        list(receiver.poll(0, limit=1))
        if receiver.counters()["messages_delivered"] >= last:
            return last
    raise TimeoutError


def burst(subscriber: Subscriber, publisher: Publisher) -> int:
    return let_arrive(subscriber, 50, lambda: publisher.publish("signal.17", b""))


def synced_watcher(publisher: Publisher) -> Watcher:
    publisher.declare_state("points")
    publisher.mark_complete()
    watcher = Watcher("points", expect=["north"])
    next(it for it in watcher if isinstance(it, Synced))
    return watcher


def seqs(items: Any, kind: type[Message | Put] = Message) -> list[int | None]:
    return [it.seq for it in items if isinstance(it, kind)]


def test_the_next_poll_has_what_a_loop_left_unread(subscriber: Subscriber, publisher: Publisher) -> None:
    published, seen = [publisher.publish("signal.17", b"") for _ in range(50)], []
    while published[-1] not in seen and (events := subscriber.poll(20)):
        for event in events:
            if isinstance(event, Message):
                seen.append(event.seq)
                break
    assert seen == published


def test_a_watchers_list_keeps_what_was_added_to_it(subscriber: Subscriber, publisher: Publisher) -> None:
    with synced_watcher(publisher) as watcher:
        changes = [publisher.put("points", "P1", b"") for _ in range(5)]
        alarms = [publisher.publish("signal.17", b"") for _ in range(5)]
        time.sleep(0.1)
        seen: list[object] = []
        give_up = time.monotonic() + 30
        while len(seqs(seen) + seqs(seen, Put)) < 10 and time.monotonic() < give_up:
            backlog: list[Any] = watcher.poll(0.01)
            backlog += subscriber.poll(0)
            for item in backlog:
                seen.append(item)
                time.sleep(PAUSE_S if len(seen) == 1 else 0)
        assert (seqs(seen), seqs(seen, Put)) == (alarms, changes)


@pytest.mark.parametrize("pause", ["before the loop", "after a watch", "after an unwatch"])
def test_a_watchers_list_gives_stale_before_its_first_old_change(publisher: Publisher, pause: str) -> None:
    with synced_watcher(publisher) as watcher:
        another = watcher.watch("another")
        changes = [publisher.put("points", "P1", b"") for _ in range(50)]
        time.sleep(0.05)
        seen: list[int | None] = []
        is_stale = has_paused = False
        while len(seen) < 50:
            updates = watcher.poll(60)
            if pause == "before the loop" and not has_paused:
                time.sleep(PAUSE_S)
                has_paused = True
            for update in updates:
                if isinstance(update, Stale | Fresh):
                    is_stale = isinstance(update, Stale)
                elif isinstance(update, Put):
                    assert is_stale or not has_paused
                    seen.append(update.seq)
                    if not has_paused:
                        watcher.watch("third") if pause == "after a watch" else watcher.unwatch(another)
                        time.sleep(PAUSE_S)
                        has_paused = True
        assert seen == changes


def test_behind_and_current_alternate_in_a_loop_that_is_slow_over_them(publisher: Publisher) -> None:
    topics = [f"points.{n}" for n in range(4)]
    with Publisher("south", alive_within=3600) as south, Subscriber("points.>", "signal.>") as subscriber:
        for topic in topics:
            south.publish(topic, b"")
        told: dict[str, list[type]] = {topic: [] for topic in topics}
        heard = 0
        while sum(map(len, told.values())) < 24:
            for _ in range(300 * (heard == len(topics))):
                publisher.publish("signal.17", b"")
            time.sleep(0.05)
            for event in subscriber.poll(60):
                if isinstance(event, Behind | Current) and event.topic in told:
                    told[event.topic].append(type(event))
                    south.alive() if isinstance(event, Behind) else south.source_gone()
                    time.sleep(0.1)
                elif isinstance(event, Message) and event.topic in told:
                    heard += 1
                elif isinstance(event, Message):
                    if not any(told.values()):
                        south.source_gone()
                    time.sleep(0.005)
                if sum(map(len, told.values())) == 24:
                    break
        assert all(kinds == ([Behind, Current] * len(kinds))[: len(kinds)] for kinds in told.values()), told


def test_a_loop_is_given_no_message_that_passed_its_max_age_in_the_list(publisher: Publisher) -> None:
    with Subscriber("signal.>", max_age=0.2) as subscriber:
        has_paused = False
        while not has_paused:
            last, told = [publisher.publish("signal.17", b"") for _ in range(50)][-1], 0
            time.sleep(0.05)
            while told < last:
                for event in subscriber.poll(60):
                    if isinstance(event, Loss):
                        told = event.last or 0
                    elif isinstance(event, Message):
                        assert not has_paused
                        time.sleep(PAUSE_S)
                        told, has_paused = event.seq, True


@pytest.mark.parametrize("kind", [Message, Put])
def test_a_backlog_of_large_values_is_copied_one_value_at_a_time(publisher: Publisher, kind: type) -> None:
    value = bytes(200_000)
    with synced_watcher(publisher) if kind is Put else Subscriber("points") as receiver:
        let_arrive(receiver, 20, lambda: publisher.put("points", "P1", value))
        tracemalloc.start()
        next(it for it in receiver if isinstance(it, kind))
        _, peak = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert peak < 2 * len(value)


USES: list[Callable[[list[Event]], Any]] = [
    tuple,
    copy.copy,
    lambda it: it[:],
    lambda it: it * 1,
    lambda it: operator.add([], it),
    lambda it: operator.add(it, []),
    lambda it: operator.iadd([], it),
    lambda it: [*reversed(it)][::-1],
    lambda it: [it[n] for n in range(len(it))],
    lambda it: [it.pop(0) for _ in range(len(it))],
    lambda it: [Message("", b"", "", it[-1].epoch, "", n) for n in json.loads(json.dumps(it, default=number)) if n],  # type: ignore[union-attr]
]


def number(event: Event) -> int:
    return event.seq if isinstance(event, Message) else 0


@pytest.mark.parametrize("use", USES)
def test_any_use_of_a_list_finds_all_that_waited(subscriber: Subscriber, publisher: Publisher, use: Any) -> None:
    last = burst(subscriber, publisher)
    assert seqs(use(subscriber.poll(0)))[-50:] == [*range(last - 49, last + 1)]


@pytest.mark.parametrize("call", ["poll", "unsubscribe", "close"])
def test_a_list_that_was_put_by_keeps_its_events_through_a_later_call(publisher: Publisher, call: str) -> None:
    with Subscriber() as subscriber:
        subscription = subscriber.subscribe("signal.>")
        last, events = burst(subscriber, publisher), subscriber.poll(0)
        if call == "poll":
            assert seqs(subscriber.poll(0)) == []
        else:
            subscriber.close() if call == "close" else subscriber.unsubscribe(subscription)
        assert seqs(events)[-50:] == [*range(last - 49, last + 1)]


def test_a_watchers_list_that_was_put_by_keeps_its_updates_through_an_unwatch(publisher: Publisher) -> None:
    with synced_watcher(publisher) as watcher:
        last, updates = let_arrive(watcher, 50, lambda: publisher.put("points", "P1", b"")), watcher.poll(0)
        length = len(updates)
        watcher.unwatch(*watcher._ids)
        assert len([*updates]) == length and seqs(updates, Put)[0] in range(last - 48)


def test_a_list_has_its_length_though_a_watch_ends_while_the_poll_returns(publisher: Publisher) -> None:
    def unwatch(_: object, event: str, function: object) -> None:
        if event == "c_return" and getattr(function, "__name__", "") == "begin_list":
            watcher.unwatch(*watcher._ids)

    with synced_watcher(publisher) as watcher:
        let_arrive(watcher, 5, lambda: publisher.put("points", "P1", b""))
        sys.setprofile(unwatch)
        updates = watcher.poll(0)
        sys.setprofile(None)
        assert len(updates) == len(updates[:]) and not watcher._ids


def test_a_length_that_was_asked_for_stays_true_when_behind_is_put_in(subscriber: Subscriber, publisher: Publisher) -> None:
    last, events = burst(subscriber, publisher), subscriber.poll(0)
    length = len(events)
    time.sleep(PAUSE_S)
    assert sum(1 for _ in events) == length == len(events)
    assert seqs(events + subscriber.poll(0))[-50:] == [*range(last - 49, last + 1)]


def test_a_list_that_is_thrown_away_takes_its_events_and_no_later_notice(publisher: Publisher) -> None:
    with Publisher("south", alive_within=3600) as south, Subscriber("signal.>", behind_after="1h") as subscriber:
        burst(subscriber, south)
        subscriber.poll(0)
        gc.collect()
        south.source_gone()
        time.sleep(PAUSE_S)
        assert isinstance(next(it for it in subscriber if isinstance(it, Behind | Message)), Behind)


@pytest.mark.xfail(raises=AssertionError, reason="what a list has yet to be given expires with the library's queue")
def test_a_list_keeps_its_messages_however_slowly_it_is_read(subscriber: Subscriber) -> None:
    with Publisher("north", window="1s") as publisher:
        let_arrive(subscriber, 4000, lambda: publisher.publish("signal.17", bytes(100)))
        for event in subscriber.poll(20):
            assert not isinstance(event, Loss)
            time.sleep(0.005)


def test_a_slow_loop_ends_once_the_events_that_waited_are_gone(subscriber: Subscriber) -> None:
    with Publisher("north", window="4s") as publisher:
        last = let_arrive(subscriber, 4000, lambda: publisher.publish("signal.17", b""))
        for event in subscriber.poll(20):
            assert not isinstance(event, Message) or event.seq <= last
            publisher.publish("signal.17", b"")
            time.sleep(0.005)
