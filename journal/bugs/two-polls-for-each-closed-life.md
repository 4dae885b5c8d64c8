# After quick restarts, a desk that seldom polls falls a window behind

Status: fixed

**Ended by** [the standby thread](../standby-thread.md). What follows is from before it.

**Found by:** a tester of the fixes for closes and restarts, on real processes

**How it showed.** Ten lives of 50 ms left a desk that polls twice a second 9 to 10 s behind, with loss in one run of three. On the fake clock it was 9.6 s behind, and lost the tenth life's messages.

**Cause.** A life was fetched from only in its turn. One poll found its holes and waited for the lanes, and the next asked. A life could end only at a review, so no more than one ended in each poll.

**Fix.** The closed lives of a row are all asked at once, up to eight times, and their records wait in the hold. One that has everything when its turn comes ends at once, and so may the next.
And a first Hello is not put off for a heartbeat that has already waited in the socket, which cost another poll.
On real processes the same desk is now at most 1.6 s behind and loses nothing (7 runs). On the fake clock, thirty lives leave it 2.2 s behind, or 4.1 s if each has 1,500 messages.

**Then.** A life that owed over 256 kB was not fetched ahead, nor one that only a rewind reached. Now a desk that seldom polls fetches any ahead, and a stream that a rewind covers whole needs no Locate.
Thirty lives of 3,000 or 5,000 messages lose nothing, and leave it 5.1 or 7.1 s behind (fake clock).

**And then.** Thirty lives of 8,000 messages lost some. That was put down to the hold, which had room. Their leases never grew, for two reasons. What is fetched ahead did not count as a debt.
And a step ended after the first 64 datagrams of a poll. A life with no packet among those had no sample, so the sleep passed for a stop, whose packets are not judged. Such a step now ends when the socket has been read, unless that overflowed.

| Lost in six fresh draws (fake clock, 100 bytes each) | Before | After |
|---|---|---|
| 30 lives of 8,000, two polls a second, no loss and 2% | 1,489 and 9,102 | 0 |
| The same, one poll a second | 88,912 | 0 |
| 10 lives of 40,000 | 940,912 | 0 |
| 30 lives of 20,000 | 1,913,392 | 114,429 |

The last column is from just before the final form of the rule for overflows.

**Tried.** To end every such step late. A desk that polls once a second then lost 12,308 messages after a cut, and not 267, since its lease grew more slowly. To end it late after an overflow too: a desk then drew 0.64 times the feed into a full socket. To fetch ahead until the hold is half full mended the last row, but only moves the limit, and leaves less for other publishers.

**Still open.** Nothing is fetched ahead while the hold is a quarter full. If the lives owe about twice that, some expire, with notices.

**Tests.** `a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts`, `a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts_of_3000_messages_each`, `a_desk_that_polls_twice_a_second_keeps_up_with_lives_too_large_for_a_first_lease` and `a_process_that_runs_twice_a_second_gets_every_life_when_it_rewinds_into_quick_restarts`. `and_if_they_say_more_than_it_can_hold` is expected to fail.

**Cost.** Each life of the row may send a first window of 16 kB at the same moment, and more as that arrives, up to 800 kB a second at a desk that seldom polls. Five lives of 4,000 through a socket of 256 datagrams are up to 7.4 s late, where they were 6.3. Nothing is asked for ahead while the hold is a quarter full.
A desk that lacks a closed life's last packet fetches it without waiting for parity, if a successor is waiting.

**Attacked by someone else:** rows of 40 lives, and 24 random rows with rewinds, small holds and faults, on real processes. With multicast, a desk that polls once a second lost nothing in the rows of 40. If multicast fails during the row, one that polls two to four times a second lost whole lives, with notices, in 6 runs of 10. It could before the fix too.

**Checked by someone else, after the thread.** The test with 30,000 messages passes because its desk is now an application that is away, where it was a stopped process. That is this bug's case.
A process that is stopped between polls is tested only up to 8,000, so its loss at 30,000 has no test now, and is not known to be cured.
