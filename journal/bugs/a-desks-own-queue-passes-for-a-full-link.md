# A desk's own queue passes for a full link

Status: fixed.

**Found by:** an outside profile of a full desk, and a trace of its reports after a stall.

**How it showed.** One desk was stopped for 200 ms. While it worked off its backlog it reported congestion, and publishers whose lanes only it heard went to the longest linger step, of 40 ms. The network had no queue at all.

**Cause.** Three things took the wait in the desk's own sockets for one on the path.

1. Only the part of a wait from before the desk resumed was excused. So a backlog that was shrinking looked like a queue that was growing. A stop in the middle of a read was not excused at all.
2. Late packets that come evenly show a narrow link. Those in the desk's own sockets had come at their publisher's even pace.
3. A queue of over 40 ms at step 3, or 150 ms before it, counted as a full link wherever it was.

**Fix.** What a stop has left is excused for as long as it shrinks by a quarter of the time that passes (`subscriber/presence/reading.rs`). The desk's own wait is taken off in the other two places (`subscriber/remote_epoch/live_reception.rs`).

**Test.** `desks_that_are_gaining_on_what_a_stop_has_left_cost_other_desks_nothing` and `a_long_queue_in_the_desks_own_sockets_is_not_taken_for_a_full_link`. Without any one of the three fixes, one of them reaches step 4.

**Cost.** A desk that is short of CPU asks for step 3 at most, until its socket overflows or its queue has grown past 500 ms.
At first there was no such bound. A simulated desk with a fifth of a core then left its lanes before it had the fullest packets, and delivered 16,400 to 19,400 messages a second in place of 21,500 (eight seeds).
Any bound up to 500 ms gave 21,500, and 800 ms failed in one seed.
