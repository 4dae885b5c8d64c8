# Behind a very deep queue, a loss notice comes late

Status: partly fixed

**Found by:** the swarm, in the simulator.

**How it showed.** Simulated, in 1 narrow world of 300: behind a full queue of over a second, notices came more than a second after their messages had left the window.

**Cause.** Heartbeats say what has expired, and they waited in that queue.

**Fix.** [Fillers and false swings no longer fill that queue](fillers-fill-a-link.md). A queue of over a second that other traffic fills would still delay a notice by its length: a desk cannot date messages of which it has not heard.

**Test.** `a_loss_notice_is_on_time_behind_a_very_deep_queue`. `a_loss_notice_is_on_time_though_heartbeats_take_over_a_second` shows what is left, and is expected to fail.
