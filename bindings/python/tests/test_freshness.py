import operator
import pickle
import sys
import time
from collections.abc import Callable
from datetime import timedelta
from typing import assert_never

import pytest

import lineside
from lineside import Behind, Deaf, Event, Hearing, Message, Publisher, Subscriber

MS = timedelta(milliseconds=1)


def test_ages_and_lags_grow_between_polls(subscriber: Subscriber, publisher: Publisher) -> None:
    publisher.publish("signal.17", b"clear")
    time.sleep(0.05)
    message = next(event for event in subscriber if isinstance(event, Message))
    age, pickled = message.age, pickle.dumps(message)
    assert 50 * MS <= age < 60_000 * MS
    publisher.publish("signal.17", b"unread")
    time.sleep(0.3)
    assert message.age >= age + 300 * MS and pickle.loads(pickled).age >= age + 300 * MS

    stale = subscriber.freshness("signal.17")
    assert stale and stale.is_behind and 300 * MS <= stale.lag < 60_000 * MS
    while (freshness := subscriber.freshness("signal.*")) and freshness.is_behind:
        subscriber.poll(0.01)
    assert freshness and subscriber.freshness("no.such") is None


def turn_slow(subscriber: Subscriber, publisher: Publisher, meanwhile: Callable[[], object]) -> bool:
    """Dawdles in the middle of a batch, and says whether it had the chance."""
    for number in range(200):
        publisher.publish("signal.17", bytes([number]))
    payloads, is_behind, has_dawdled = bytearray(), False, False
    for event in subscriber:
        if isinstance(event, lineside.Behind | lineside.Current) and event.topic == "signal.17":
            is_behind = isinstance(event, lineside.Behind)
        elif isinstance(event, Message):
            assert is_behind or not has_dawdled
            payloads += event.payload
            if len(payloads) == 200:
                break
            if not is_behind and not has_dawdled:
                time.sleep(0.3)
                meanwhile()
                has_dawdled = True
    assert payloads == bytes(range(200))
    return has_dawdled


def test_a_loop_that_turns_slow_is_told_before_its_next_message(subscriber: Subscriber, publisher: Publisher) -> None:
    turn_slow(subscriber, publisher, lambda: subscriber.subscribe("another"))


def test_so_is_one_that_has_just_unsubscribed(subscriber: Subscriber, publisher: Publisher) -> None:
    another = subscriber.subscribe("another")
    assert turn_slow(subscriber, publisher, lambda: subscriber.unsubscribe(another))


def test_a_loop_that_has_waited_for_the_lock_is_told_before_its_second_message(
    subscriber: Subscriber, publisher: Publisher
) -> None:
    def wait_after_a_poll(_: object, event: str, function: object) -> None:
        if event == "c_return" and getattr(function, "__name__", "") == "receive":
            sys.setprofile(None)
            time.sleep(0.3)
            since.append("the wait")

    since: list[object] = []
    for _ in range(2000):
        publisher.publish("signal.17", b"clear")
    events = (event for event in subscriber if isinstance(event, Message | Behind))
    was_behind = Behind in [type(next(events)) for _ in range(100)]
    sys.setprofile(wait_after_a_poll)
    while len(since) < 3:
        event = next(events)
        if since:
            since.append(type(event))
        else:
            was_behind |= isinstance(event, Behind)
    assert Behind in since or was_behind


def burst_in_one_list(subscriber: Subscriber, publisher: Publisher) -> list[Event]:
    """Fifty messages, on a topic that is current."""
    give_up, calm_rounds, warnings = time.monotonic() + 60, 0, 0
    while time.monotonic() < give_up:
        published = [publisher.publish("signal.17", b"") for _ in range(50)]
        time.sleep(0.05)
        batch, freshness, counters = subscriber.poll(0), subscriber.freshness("signal.17"), subscriber.counters()
        # To look into the list would be to read it. The lists of two calm rounds before it have had any notices.
        is_calm = (counters["messages_delivered"], counters["behind_notices"]) == (published[-1], warnings)
        calm_rounds = calm_rounds + 1 if is_calm and freshness and not freshness.is_behind else 0
        warnings = counters["behind_notices"]
        if calm_rounds == 3:
            return batch
    raise TimeoutError


@pytest.mark.parametrize("asks", [False, True])
def test_a_slow_loop_over_a_list_is_told_before_its_first_old_message(
    subscriber: Subscriber, publisher: Publisher, asks: bool
) -> None:
    batch, is_behind, seen = burst_in_one_list(subscriber, publisher), False, []
    for event in batch:
        seen.append(event)
        is_behind |= isinstance(event, Behind)
        assert is_behind or len(seen) <= 3 or not isinstance(event, Message)
        if asks:
            subscriber.freshness("signal.17")
        time.sleep(0.3 if len(seen) == 3 else 0)
    assert seen == batch == pickle.loads(pickle.dumps(batch))
    assert sum(isinstance(event, Message) for event in seen) == 50
    assert subscriber.poll(60) == [lineside.Current("signal.17")]


def test_testing_a_list_and_adding_it_to_another_run_no_python_code_that_could_be_interrupted(
    subscriber: Subscriber, publisher: Publisher
) -> None:
    batch, calls = burst_in_one_list(subscriber, publisher), []
    kept: list[Event] = []
    sys.setprofile(lambda frame, event, argument: calls.append(event))
    kept += batch or []
    sys.setprofile(None)
    assert len(kept) >= 50 and "call" not in calls


@pytest.mark.parametrize("read", [lambda it: it[0], list, lambda it: it.copy(), lambda it: operator.add([], it)])
def test_a_list_that_was_read_before_is_given_no_notice(
    subscriber: Subscriber, publisher: Publisher, read: Callable[[list[Event]], object]
) -> None:
    batch = burst_in_one_list(subscriber, publisher)
    read(batch)
    publisher.publish("signal.17", b"waits")
    time.sleep(0.4)
    assert len([event for event in batch]) == 50
    assert isinstance(subscriber.poll(60)[0], Behind)


def test_a_slow_loop_over_a_watchers_list_has_stale_before_its_next_change(publisher: Publisher) -> None:
    publisher.put("signal.north", "first", b"")
    publisher.mark_complete()
    with lineside.Watcher("signal.>", expect=["north"]) as watcher:
        next(update for update in watcher if isinstance(update, lineside.Synced))
        for number in range(50):
            publisher.put("signal.north", str(number), b"")
        time.sleep(0.05)
        keys: list[str] = []
        is_stale = False
        while len(keys) < 50:
            for update in watcher.poll(60):
                is_stale |= isinstance(update, lineside.Stale)
                if isinstance(update, lineside.Put):
                    keys.append(update.key)
                    assert is_stale or len(keys) <= 3
                    time.sleep(0.3 if len(keys) == 3 else 0)
        assert keys == [str(number) for number in range(50)]


def test_the_limit_is_a_setting(publisher: Publisher) -> None:
    with Subscriber("signal.>", behind_after=timedelta(hours=1)) as patient:
        publisher.publish("signal.17", b"clear")
        next(event for event in patient if isinstance(event, Message))
        publisher.publish("signal.17", b"unread")
        time.sleep(0.3)
        freshness = patient.freshness("signal.17")
        assert freshness and not freshness.is_behind and freshness.lag >= 300 * MS


def test_a_subscriber_alone_on_its_bus_is_told_so(subscriber: Subscriber) -> None:
    assert next(subscriber) == Deaf("no_publisher")
    with Publisher("north") as publisher:
        publisher.publish("signal.17", b"clear")
        assert pickle.loads(pickle.dumps(next(event for event in subscriber if event == Hearing()))) == Hearing()


def no_match_over_events_is_exhaustive(event: Event) -> None:
    """Checked by mypy, which fails if the last line turns out to need no `ignore`."""
    match event:
        case Message() | lineside.Loss() | lineside.NewEpoch() | lineside.Silent() | lineside.Back() | lineside.Closed():
            pass
        case lineside.NameConflict() | lineside.Behind() | lineside.Current() | Deaf() | Hearing():
            pass
        case lineside.Unicast() | lineside.OverBudget() | lineside.Multicast():
            pass
        case _:
            assert_never(event)  # type: ignore[arg-type]
