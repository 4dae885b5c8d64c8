# Behind a very deep queue, a loss notice comes late

Status: fixed, by [an open notice for whatever is over a window late](../overdue-notices.md). What follows is from before that.

**Found by:** the swarm, in the simulator.

**How it showed.** Simulated, in 1 narrow world of 300: behind a full queue of over a second, notices came more than a second after their messages had left the window.

**Cause.** Heartbeats say what has expired, and they waited in that queue.

**Fix.** [Fillers and false swings no longer fill that queue](fillers-fill-a-link.md). A queue of over a second that other traffic fills would still delay a notice by its length: a desk cannot date messages of which it has not heard.

**Test.** `a_loss_notice_is_on_time_behind_a_very_deep_queue`. `a_loss_notice_is_on_time_though_heartbeats_take_over_a_second` shows what is left, and is expected to fail.

**Also.** A tester of the fixes found notices up to 0.3 s late at desks whose ports are too narrow for the feed, after a publisher's pause and fits (simulated, 8 draws of 8). It was not traced. `a_loss_notice_is_on_time_on_an_overfull_port_after_a_publishers_pause_and_fits` is expected to fail.

**It is not a proved limit.** The argument covers a delay longer than the window. In the first test it is 1.5 s of a window of 2, so the desk hears of each message in time to give it up by its own clock.
That would throw away repairs that are on their way, so it is a trade and no impossibility. Both tests stay as expected failures.

**A closer look** (simulated, two seeds of each). In the first test notices come 3.51 s after publication, which is a window after the desk could first see the gap. No repair that it asks for can arrive before 3 s, which is the judge's deadline.
So to meet that, it would have to give up every message that needs a request. In the second, a message that was scheduled at 6.99 s has its notice at 18.22 s, and the publisher was sending a backlog until about 10 s.
A window begins at first sending, and the judge counts from the schedule. [A trace](../what-a-desk-cannot-know.md) has since shown that such notices are on time.

## On a hopeless port

The new recovery kept such a desk on its lanes, so its queue stayed full, and for seconds on end no heartbeat found room. Short probes did.
The depth of the queue mattered little. After 2 s of silence the desk also dropped all data as possibly recorded, so no stamp could date a hole.
And it remembered only each stream's latest listing, which is never a window old.

**Fix.** Lanes that crowd out the heartbeats give way until the next one comes. A desk remembers when each hole was first listed, and in a silence gives it up by its own clock.
It keeps 4,096 such dates for a feed, or one for each stream if that is more.

Late notices in 40 s, at one desk with 2 Mbit/s for feeds of 10 (simulated, seed 2, on which the fix was developed):

| Publishers, queue | f6e956b | New recovery | Lanes give way | With dates too |
|---|---|---|---|---|
| 4, 64 KiB | 0 | 452 | 0 | 0 |
| 4, 384 KiB | 0 | 364 | 194 | 0 |
| 4, 512 KiB | 64 | 42 | 234 | 0 |
| 1, 512 KiB | 160 | 29 | 377 | 43 |

The 42 and the 29 are few only because that desk went deaf, and gave one open notice for each stream. To give way after 200 ms, and not 400, left 31 in the last row.
**That row is still open.** Its queue takes 2.1 s, and a silent publisher's heartbeat that is over 2 s old is dropped as a recording.
`a_desk_whose_lanes_crowd_out_the_heartbeats_…` tests the first two rows on other seeds.

## After a publisher's pause

A held-out workload had 86 late notices where f6e956b has 7. All were of messages that fell due while their publisher was paused for 1.2 s.

**Cause.** The application published that backlog in one instant, and the pacer spread it over 0.85 s. The window's edge is a time of publication, so it could not pass through the burst:
the first message was kept until the last had had its window, and a gap there held its stream as much longer.

**Fix.** No two messages of a window have the same time, and a lane dates its draft by that time and not by the stamp, which is in whole milliseconds. The first change alone gained nothing.
In `the_backlog_of_a_publishers_pause_…` four seeds went from 118 to 137 late notices each to none (simulated).

**What is left is the judge's.** It counts from the schedule, and no window can begin while its publisher is stopped. In that workload the first notice now comes 0.04 s after the window and the port's queue
allow (f6e956b: 0.02 s; before: 0.88 s), which the judge calls 0.2 s late in both. It still counts 78, since a desk that stays on its lanes has many short holes where the old one had one for each stream.
