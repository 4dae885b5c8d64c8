import pytest

import lineside


def test_members_are_merged_with_notices_for_gaps_and_lost_spares(subscriber: lineside.Subscriber) -> None:
    with (
        lineside.Publisher("feed", member="a", alive_within=600) as a,
        lineside.Publisher("feed", member="b", alive_within=600) as b,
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
                case lineside.Loss():
                    seen.append((event.cause, event.first, event.last))
                case lineside.SpareLost() if event.publisher == "feed/a":
                    break
            if len(seen) == 3:
                a.source_gone()
        assert seen == [("feed", 1), ("no_member", 2, 3), ("feed", 4)]


def test_members_that_differ_about_a_message_raise_a_disagreement(subscriber: lineside.Subscriber) -> None:
    with (
        lineside.Publisher("feed", member="a", alive_within=600) as a,
        lineside.Publisher("feed", member="b", alive_within=600) as b,
    ):
        a.publish("signal.17", b"clear", number=1)
        assert next(it for it in subscriber if isinstance(it, lineside.Message)).payload == b"clear"
        b.publish("signal.17", b"danger", number=1)
        alarm = next(it for it in subscriber if isinstance(it, lineside.Disagreement))
        assert (alarm.publisher, alarm.topic, alarm.seq) == ("feed/b", "signal.17", 1)


def test_a_watcher_is_told_of_a_member_that_differs_goes_and_returns() -> None:
    with (
        lineside.Publisher("box", member="a", alive_within=600) as a,
        lineside.Publisher("box", member="b", alive_within=600) as b,
        lineside.Watcher("td", expect=["box"]) as watcher,
    ):
        # Until its first sign of life, b would be a lost spare beside a live a.
        b.alive()
        a.alive()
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
