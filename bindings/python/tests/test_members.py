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
