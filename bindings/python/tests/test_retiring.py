import pytest

import lineside


def test_a_retired_topic_ends_after_its_last_message_and_may_begin_again(subscriber: lineside.Subscriber) -> None:
    with lineside.Publisher("feed") as publisher:
        publisher.publish("signal.17", b"last")
        assert [publisher.retire("signal.17") for _ in range(2)] == [True, False]
        publisher.publish("signal.17", b"again")
        with pytest.raises(ValueError, match="bad topic"):
            publisher.retire("signal.*")
        seen: list[bytes | str] = []
        for event in subscriber:
            match event:
                case lineside.Message():
                    seen.append(event.payload)
                case lineside.Retired():
                    seen.append(event.topic)
            if len(seen) == 3:
                break
        assert seen == [b"last", "signal.17", b"again"]
