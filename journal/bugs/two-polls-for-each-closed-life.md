# After quick restarts, a desk that seldom polls falls a window behind

Status: partly fixed

**Found by:** a tester of the fixes for closes and restarts, on real processes

**How it showed.** Ten lives of 50 ms left a desk that polls twice a second 9 to 10 s behind, with loss in one run of three. On the fake clock it was 9.6 s behind, and lost the tenth life's messages.

**Cause.** A life was fetched from only in its turn. One poll found its holes and waited for the lanes, and the next asked. A life could end only at a review, so no more than one ended in each poll.

**Fix.** The closed lives of a row are all asked at once, up to eight times, and their records wait in the hold. One that has everything when its turn comes ends at once, and so may the next.
And a first Hello is not put off for a heartbeat that has already waited in the socket, which cost another poll.
On real processes the same desk is now at most 1.6 s behind and loses nothing (7 runs). On the fake clock, thirty lives leave it 2.2 s behind, or 4.1 s if each has 1,500 messages.

**Still open.** A life that owes over 256 kB is not fetched ahead, since such backlogs would take the link and the hold from the life whose turn it is. Thirty or even ten lives of 3,000 messages still lose some, with notices.
By reading, nor is one that only a rewind reaches, as it is asked where that begins only in its turn. See also [the desk that polls once a second](desk-that-polls-once-a-second.md).

**Tests.** `a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts`, and `so_it_does_if_each_life_has_much_to_say`, which is expected to fail.

**Cost.** Each life of the row may send a first window of 16 kB at the same moment, and more as that arrives. Nothing is asked for ahead while the hold is a quarter full.
A desk that lacks a closed life's last packet fetches it without waiting for parity, if a successor is waiting.

**Attacked by someone else:** rows of 40 lives, and 24 random rows with rewinds, small holds and faults, on real processes. With multicast, a desk that polls once a second lost nothing in the rows of 40. If multicast fails during the row, one that polls two to four times a second lost whole lives, with notices, in 6 runs of 10. It could before the fix too.
