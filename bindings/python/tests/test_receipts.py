import asyncio
import time

import lineside


def test_close_returns_the_desks_receipt_again_and_again(subscriber: lineside.Subscriber) -> None:
    with lineside.Publisher("north", close_linger="3s") as publisher:
        publisher.publish("signal.17", b"clear")
        next(it for it in subscriber if isinstance(it, lineside.Message))
    receipt = publisher.close()
    assert receipt == lineside.Receipt(1, 0, 0, "1 confirmed, 0 lost, 0 unheard")
    assert receipt.is_clean
    assert asyncio.run(publisher.aclose()) == receipt


def test_a_desk_that_gave_a_loss_notice_is_lost() -> None:
    with lineside.Subscriber("signal.>", max_age=0.05) as subscriber:
        publisher = lineside.Publisher("north", close_linger="3s")
        publisher.publish("signal.17", b"clear")
        publisher.flush()
        time.sleep(0.2)
        next(it for it in subscriber if isinstance(it, lineside.Loss))
        receipt = publisher.close()
    assert receipt is not None
    assert (receipt.confirmed, receipt.lost, receipt.unheard, receipt.is_clean) == (0, 1, 0, False)
