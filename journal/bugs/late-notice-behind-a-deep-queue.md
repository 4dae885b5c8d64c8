# Behind a very deep queue, a loss notice comes late

Status: partly fixed

**Found by:** the swarm, in the simulator.

**How it showed.** Simulated, in 1 narrow world of 300: behind a full queue of over a second, notices came more than a second after their messages had left the window.

**Cause.** Heartbeats say what has expired, and they waited in that queue.

**Fix.** [Fillers and false swings no longer fill that queue](fillers-fill-a-link.md). A queue of over a second that other traffic fills would still delay a notice by its length: a desk cannot date messages of which it has not heard.

**Test.** `a_loss_notice_is_on_time_behind_a_very_deep_queue`. `a_loss_notice_is_on_time_though_heartbeats_take_over_a_second` shows what is left, and is expected to fail.

**Also.** A tester of the fixes found notices up to 0.3 s late at desks whose ports are too narrow for the feed, after a publisher's pause and fits (simulated, 8 draws of 8). It was not traced. `so_it_is_on_an_overfull_port_after_a_publishers_pause_and_fits` is expected to fail.

**It is not a proved limit.** The argument covers a delay longer than the window. In the first test it is 1.5 s of a window of 2, so the desk hears of each message in time to give it up by its own clock.
That would throw away repairs that are on their way, so it is a trade and no impossibility. Both tests stay as expected failures.

**A closer look** (simulated, two seeds of each). In the first test notices come 3.51 s after publication, which is a window after the desk could first see the gap. No repair that it asks for can arrive before 3 s, which is the judge's deadline.
So to meet that, it would have to give up every message that needs a request. In the second, a message that was scheduled at 6.99 s has its notice at 18.22 s, and the publisher was sending a backlog until about 10 s.
A window begins at first sending, and the judge counts from the schedule. So that notice is probably on time, though no single message was traced.
