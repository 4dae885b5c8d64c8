import pytest

import lineside


def test_members_are_merged_with_notices_for_gaps_and_lost_spares(subscriber: lineside.Subscriber) -> None:
    with (
        lineside.Publisher("feed", member="a", run=1, alive_within=600) as a,
        lineside.Publisher("feed", member="b", run=1, alive_within=600) as b,
    ):
        with pytest.raises(ValueError, match="must number"):
            a.publish("signal.17", b"")
        for member in a, b:
            member.publish("signal.17", b"clear", number=1)
            member.publish("signal.17", b"danger", number=4)
            member.alive()
        seen: list[object] = []
        for event in subscriber:
            match event:
                case lineside.Message():
                    seen.append((event.publisher, event.seq))
                case lineside.Loss() if event.stream != ">":
                    seen.append((event.cause, event.first, event.last))
                case lineside.SpareLost() if event.publisher == "feed/a":
                    break
            if len(seen) == 3:
                a.source_gone()
        assert seen == [("feed", 1), ("no_member", 2, 3), ("feed", 4)]


def test_members_that_differ_about_a_message_raise_a_disagreement(subscriber: lineside.Subscriber) -> None:
    with (
        lineside.Publisher("feed", member="a", run=1, alive_within=600) as a,
        lineside.Publisher("feed", member="b", run=1, alive_within=600) as b,
    ):
        # A desk fetches no copy of what it has had. So it must have met b's topic, to compare what b publishes.
        for number, member in (1, b), (2, a):
            member.resume_after(0)
            member.publish("signal.17", b"clear", number=number)
            assert next(it for it in subscriber if isinstance(it, lineside.Message)).seq == number
        b.publish("signal.17", b"danger", number=2)
        alarm = next(it for it in subscriber if isinstance(it, lineside.Disagreement))
        assert (alarm.publisher, alarm.topic, alarm.seq) == ("feed/b", "signal.17", 2)


def test_a_watcher_is_told_of_a_member_that_differs_goes_and_returns() -> None:
    with (
        lineside.Publisher("box", member="a", run=1, alive_within=600) as a,
        lineside.Publisher("box", member="b", run=1, alive_within=600) as b,
        lineside.Watcher("td", expect=["box"]) as watcher,
    ):
        # Until its first sign of life, b would be a lost spare beside a live a.
        for member in b, a:
            member.resume_after(5)
            member.alive()
        a.put("td", "K", b"clear", number=5)
        a.mark_complete()
        next(it for it in watcher if isinstance(it, lineside.Synced))
        b.put("td", "K", b"danger", number=5)
        b.mark_complete()
        alarm = next(it for it in watcher if isinstance(it, lineside.MemberDiffers))
        assert (alarm.member, alarm.topic, alarm.seq) == ("box/b", "td", 5)
        b.source_gone()
        next(it for it in watcher if isinstance(it, lineside.MemberLost) and it.member == "box/b")
        b.alive()
        next(it for it in watcher if isinstance(it, lineside.MemberBack) and it.member == "box/b")


def test_a_member_needs_a_run_and_one_sequence_for_all_its_topics() -> None:
    with pytest.raises(ValueError, match="`run`"):
        lineside.Publisher("feed", member="a", alive_within=600)
    with lineside.Publisher("feed", member="a", run=1, alive_within=600) as a:
        a.publish("signal.17", b"clear", number=1)
        with pytest.raises(ValueError, match="rise across all"):
            a.publish("signal.19", b"clear", number=1)
        assert not a.retire("signal.19")
        with pytest.raises(ValueError, match="must number"):
            a.retire("signal.17")
        assert a.retire("signal.17", number=2)


def test_skipped_numbers_are_no_loss_and_a_finished_run_is_closed(subscriber: lineside.Subscriber) -> None:
    with lineside.Publisher("feed", member="a", run=7, alive_within=600) as a:
        a.publish("signal.17", b"clear", number=1)
        a.skip_to(1023)
        a.publish("signal.17", b"danger", number=1024)
        assert not a.retire("signal.19", number=1025)
        a.alive()
        a.finish()
        seen: list[object] = []
        for event in subscriber:
            match event:
                case lineside.Message() | lineside.Retired():
                    seen.append((event.epoch, event.seq, event.topic))
                case lineside.Loss():
                    seen.append(event)
                case lineside.Closed() if event.publisher == "feed":
                    break
        assert sorted(seen, key=str) == [(7, 1, "signal.17"), (7, 1024, "signal.17"), (7, 1025, "signal.19")]
