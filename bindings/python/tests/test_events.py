import itertools
import pickle
import select
from collections.abc import Iterable
from datetime import timedelta

from lineside import MAX_MESSAGE_BYTES, Event, Message, NameConflict, NewEpoch, Publisher, Subscriber


def messages(events: Iterable[Event], count: int) -> list[Message]:
    return list(itertools.islice((event for event in events if isinstance(event, Message)), count))


def test_an_epoch_comes_first_and_events_are_plain_values(subscriber: Subscriber, publisher: Publisher) -> None:
    assert publisher.publish("signal.17", b"clear") == 1
    events = list(itertools.islice((event for event in subscriber if isinstance(event, NewEpoch | Message)), 2))
    epoch = publisher.epoch
    assert events == [NewEpoch("north", epoch), Message("signal.17", b"clear", "north", epoch, "signal.17", 1)]
    assert repr(events[1]).startswith("Message(topic='signal.17', payload=b'clear', ")
    assert len({*events, Message("signal.17", b"clear", "north", epoch, "signal.17", 2)}) == 3
    assert pickle.loads(pickle.dumps(events)) == events
    assert subscriber.counters()["socket_datagrams_received"] > 0
    assert publisher.counters()["socket_datagrams_sent"] > 0


def test_what_is_kept_still_says_the_same_after_later_polls(subscriber: Subscriber, publisher: Publisher) -> None:
    kept = []
    for topic in ["signal.danger", "signal.clear!"]:
        publisher.publish(topic, topic.encode())
        (message,) = messages(subscriber, 1)
        kept.append((topic, message, memoryview(message.payload)))
    for topic, message, view in kept:
        assert message.topic == message.payload.decode() == view.tobytes().decode() == topic


def test_any_buffer_of_any_size_is_a_payload(subscriber: Subscriber, publisher: Publisher) -> None:
    largest = bytes(range(256)) * (MAX_MESSAGE_BYTES // 256)
    for payload in (b"", bytearray(b"ab"), memoryview(b"abcdef")[::2], largest):
        publisher.publish("signal.17", payload)
    assert [message.payload for message in messages(subscriber, 4)] == [b"", b"ab", b"ace", largest]


def test_topics_of_one_stream_share_its_numbers(subscriber: Subscriber, publisher: Publisher) -> None:
    publisher.declare_stream("yard", ["signal.1", "signal.2"])
    for topic in ["signal.2", "signal.1"]:
        publisher.publish(topic, b"")
    seen = [(message.stream, message.seq, message.topic) for message in messages(subscriber, 2)]
    assert seen == [("yard", 1, "signal.2"), ("yard", 2, "signal.1")]


def test_leaving_a_loop_loses_nothing(subscriber: Subscriber, publisher: Publisher) -> None:
    for _ in range(100):
        publisher.publish("signal.17", b"")
    publisher.flush()
    seen = messages(subscriber, 3) + messages(subscriber, 3)
    while len(seen) < 100:
        seen += messages(subscriber.poll(), 100)
    assert [message.seq for message in seen] == list(range(1, 101))


def test_rewind_reaches_the_past_and_unsubscribe_ends_it(publisher: Publisher) -> None:
    publisher.publish("signal.17", b"earlier")
    with Subscriber() as subscriber:
        subscription = subscriber.subscribe("signal.17", rewind=60)
        assert messages(subscriber, 1)[0].payload == b"earlier"
        assert [subscriber.unsubscribe(subscription), subscriber.unsubscribe(subscription)] == [True, False]
        publisher.publish("signal.17", b"later")
        assert messages(subscriber.poll(0.1), 1) == []


def test_a_length_of_time_may_be_a_timedelta(publisher: Publisher) -> None:
    publisher.publish("signal.17", b"earlier")
    with Subscriber() as subscriber:
        assert messages(subscriber.poll(timedelta(milliseconds=1)), 1) == []
        subscriber.subscribe("signal.17", rewind=timedelta(minutes=1))
        assert messages(subscriber, 1)[0].payload == b"earlier"


def test_an_epoch_prints_in_hexadecimal(subscriber: Subscriber, publisher: Publisher) -> None:
    publisher.publish("signal.17", b"")
    digits = publisher.epoch.to_bytes(8).hex()
    assert str(publisher.epoch) == f"{publisher.epoch}" == digits
    new_epoch = next(event for event in subscriber if isinstance(event, NewEpoch))
    for event in pickle.loads(pickle.dumps([new_epoch, *messages(subscriber, 1)])):
        assert f"epoch={digits}" in repr(event)


def test_the_descriptor_serves_another_event_loop(subscriber: Subscriber, publisher: Publisher) -> None:
    publisher.publish("signal.17", b"clear")
    while not messages(subscriber.poll(0), 1):
        assert select.select([subscriber], [], [], 30)[0]


def test_twins_are_reported(subscriber: Subscriber, publisher: Publisher) -> None:
    with Publisher("north") as twin:
        publisher.publish("signal.1", b"")
        twin.publish("signal.2", b"")
        conflict = next(event for event in subscriber if isinstance(event, NameConflict))
        assert conflict.epoch in (publisher.epoch, twin.epoch)
        while not publisher.has_twin():
            subscriber.poll(0.01)
