# Large messages expire on a slow link that several publishers fill

Status: partly fixed

**Found by** seeds 9101 to 9150 of `outside/own_links.py` at 454af09a, four at a time on four cores. Six failed, all with three or four publishers and a desk behind 1 or 3 Mbit/s.

| Seeds | Bytes | Lost | Closes that failed | Run again |
|---|---|---|---|---|
| 9115, 9121, 9126 | 20,000 | 1 to 4 | None | 9115 and 9126 failed, at 9a082615 too |
| 9102, 9110, 9113 | 80 or 400 | 0.2 to 5% | 0, 1 and 2 | Each passed 5 times of 5, on both builds. Not traced |

**Cause,** from a capture of seed 9126, where each loss had its notice.

1. A publisher waits about half a second between flights, in the middle of a message. The desk fetches the rest, gets no answer, and calls it `Silent`.
2. At that it throws away the pieces that it has (`subscriber/feed/review.rs`), and must fetch them too.
3. Those came one in 1.8 s, and were thrown away again before the message was whole. Why they came so seldom was not traced.
4. The close succeeded. Nothing had been refused or dropped on the host.

**Test.** `a_desk_keeps_half_of_a_large_message_through_a_short_silence` guards the second step.

**Fix.** The pieces are kept unless the hold is crowded. The three seeds with large messages then passed 8 runs of 9, where they had passed 1 of 6. It deals new draws to simulated worlds with large messages, which have not been run with it.

**Left.** At c817d030, seed 9126 lost one or two messages in 4 runs of 20, and every close succeeded. In the three that were captured, each was a publisher's first message.
In the two that were read, its first eight pieces reached the desk's host, and the desk fetched them all the same, perhaps because it had yet to follow that publisher.
They were sent again at one packet in about 2 s, though new messages went on leaving. The likely cause is that a sweep's pace is not made up after a wait for the link, so that it gets one packet in each flight. No fix was tried.
