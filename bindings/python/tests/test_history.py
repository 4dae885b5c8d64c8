import asyncio
import threading
from datetime import timedelta
from itertools import islice
from pathlib import Path

import pytest

from lineside import DurableSubscriber, HistoryProgress, Loss, Message, Publisher


def payloads(desk: DurableSubscriber, count: int) -> list[bytes]:
    lasting = (event for event in desk if isinstance(event, Message | Loss))
    return [event.payload if isinstance(event, Message) else b"loss" for event in islice(lasting, count)]


def test_a_desk_goes_on_from_its_file_or_its_text_across_restarts(tmp_path: Path) -> None:
    file = tmp_path / "desk.bookmark"
    with (
        Publisher("timetable", history_dir=tmp_path) as publisher,
        DurableSubscriber("timetable.>", bookmark_file=file) as desk,
    ):
        for text in (b"1", b"2", b"3"):
            publisher.publish("timetable.north", text)
        assert publisher.sync_history(60) == HistoryProgress(published=3, on_disk=3, waiting=0, dropped=0)
        assert payloads(desk, 1) == [b"1"]
        desk.save()
        assert payloads(desk, 1) == [b"2"]
        bookmark = desk.bookmark()
    with Publisher("timetable", history_dir=tmp_path) as publisher:
        publisher.publish("timetable.north", b"4")
        with DurableSubscriber("timetable.>", bookmark_file=file) as desk:
            assert payloads(desk, 3) == [b"2", b"3", b"4"]
        with DurableSubscriber("timetable.>", bookmark=bookmark) as desk:
            assert payloads(desk, 2) == [b"3", b"4"]

        async def first_since_an_hour_ago() -> bytes:
            with DurableSubscriber("timetable.>", since=timedelta(hours=1)) as desk:
                return await anext(event.payload async for event in desk if isinstance(event, Message))

        assert asyncio.run(first_since_an_hour_ago()) == b"1"


def test_two_feeds_in_the_same_run_keep_their_own_topics(tmp_path: Path) -> None:
    with (
        DurableSubscriber(">") as desk,
        Publisher("north", member="a", run=1, alive_within=60, history_dir=tmp_path) as north,
        Publisher("south", member="a", run=1, alive_within=60, history_dir=tmp_path) as south,
    ):
        for number in (1, 2):
            for name, member in (("north", north), ("south", south)):
                member.publish(name, name.encode(), number=number)
                member.alive()
        messages = list(islice((event for event in desk if isinstance(event, Message)), 4))
    assert all(it.topic == it.publisher == it.payload.decode() for it in messages)


def test_what_is_no_bookmark_of_these_patterns_is_refused_and_left_alone(tmp_path: Path, publisher: Publisher) -> None:
    file = tmp_path / "desk.bookmark"
    DurableSubscriber("a", bookmark_file=file).close()
    with pytest.raises(ValueError, match="the bookmark is for"):
        DurableSubscriber("b", bookmark_file=file)
    file.write_text(cut := file.read_text()[:-9])
    with pytest.raises(ValueError, match="damaged"):
        DurableSubscriber("a", bookmark_file=file)
    assert file.read_text() == cut
    with pytest.raises(ValueError, match="history_dir"):
        publisher.sync_history()


def test_a_close_in_another_thread_ends_the_loop() -> None:
    desk = DurableSubscriber("a")
    threading.Timer(0.1, desk.close).start()
    assert not [event for event in desk if isinstance(event, Message)]
