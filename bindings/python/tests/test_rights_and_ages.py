import time
from pathlib import Path

import pytest

import lineside


def test_a_refused_publisher_is_named_to_a_subscriber_and_a_watcher(
    publisher: lineside.Publisher, tmp_path: Path
) -> None:
    file = tmp_path / "list"
    file.write_text("rules = [{ pattern = 'signal.>', names = ['south'] }]")
    with (
        lineside.Subscriber("signal.>", publishers_file=file) as subscriber,
        lineside.Watcher("signal.>", publishers_file=file) as watcher,
    ):
        publisher.put("signal.17", "K", b"clear")
        publisher.mark_complete()
        event = next(it for it in subscriber if isinstance(it, lineside.Refused | lineside.Message))
        assert event == lineside.Refused("north", publisher.epoch, "127.0.0.1", "signal.17")
        update = next(it for it in watcher if isinstance(it, lineside.Offender | lineside.Put))
        assert update == lineside.Offender("north", "127.0.0.1", "signal.17", watch=update.watch)


def test_a_message_that_waits_beyond_max_age_is_a_notice(publisher: lineside.Publisher) -> None:
    with lineside.Subscriber("signal.>", max_age=0.05) as subscriber:
        publisher.publish("signal.17", b"clear")
        publisher.flush()
        time.sleep(0.2)
        loss = next(it for it in subscriber if isinstance(it, lineside.Loss | lineside.Message))
        assert loss == lineside.Loss("north", publisher.epoch, "signal.17", 1, 1, "too_old")
        with pytest.raises(ValueError, match="at least 10 ms"):
            subscriber.subscribe("a", max_age=0)
        with pytest.raises(ValueError, match="not both"):
            subscriber.subscribe("a", max_age=1, rewind=1)


def test_a_publisher_refuses_a_topic_outside_its_scope() -> None:
    with lineside.Publisher("timetable", scope=["timetable.>", "alarm"]) as publisher:
        assert publisher.publish("timetable.today", b"") == 1
        with pytest.raises(ValueError, match="scope"):
            publisher.publish("signal.17", b"")
