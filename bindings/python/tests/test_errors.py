import errno
import os
import resource
from datetime import timedelta
from pathlib import Path

import pytest

from lineside import MAX_MESSAGE_BYTES, LiveMap, Publisher, Subscriber, WindowFullError


def test_a_refused_message_uses_up_no_number(publisher: Publisher) -> None:
    with pytest.raises(ValueError, match="bad topic"):
        publisher.publish("signal.*", b"")
    with pytest.raises(ValueError, match="over the limit"):
        publisher.publish("signal.17", bytes(MAX_MESSAGE_BYTES + 1))
    with pytest.raises(TypeError, match="bytes-like"):
        publisher.publish("signal.17", "text")  # type: ignore[arg-type]
    assert publisher.publish("signal.17", b"") == 1


def test_a_full_window_has_its_own_error() -> None:
    publisher = Publisher("north", window=timedelta(minutes=5), window_bytes=8 << 20)
    with publisher, pytest.raises(WindowFullError):
        for _ in range(9):
            publisher.publish("signal.17", bytes(MAX_MESSAGE_BYTES))


def test_a_bad_setting_is_named(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="unknown setting `windw`"):
        Subscriber(windw="10s")
    (tmp_path / "bus.toml").write_text("ttl = 300")
    with pytest.raises(ValueError, match="bus.toml.*`ttl`"):
        Subscriber(config=tmp_path / "bus.toml")


def test_a_failed_system_call_keeps_its_number() -> None:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    lowest_free = os.open(os.devnull, os.O_RDONLY)
    os.close(lowest_free)
    resource.setrlimit(resource.RLIMIT_NOFILE, (lowest_free + 1, limits[1]))
    try:
        with pytest.raises(OSError) as caught:
            Subscriber()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert caught.value.errno == errno.EMFILE


def test_use_after_close_is_refused(subscriber: Subscriber, publisher: Publisher) -> None:
    publisher.close()
    subscriber.close()
    for use in (lambda: publisher.publish("signal.17", b""), subscriber.poll, subscriber.fileno):
        with pytest.raises(ValueError, match="closed"):
            use()
    assert list(subscriber) == []


def test_a_look_up_refuses_a_bad_topic_or_pattern(subscriber: Subscriber) -> None:
    with LiveMap("signal.>") as live:
        for look_up in (subscriber.freshness, live.entries, lambda topic: live.get(topic, "N1")):
            for pattern in ("signal*", "signal.", "signal.>.9"):
                with pytest.raises(ValueError, match="bad topic"):
                    look_up(pattern)
        with pytest.raises(ValueError, match="bad topic"):
            live.get("signal.*", "N1")
