# Behind a very deep queue, a loss notice comes late

Status: fixed

**How it showed.** Simulated, in 1 narrow world of 300: behind a full queue of over a second, notices came more than a second after their messages had left the window.

**Cause.** Heartbeats say what has expired, and they waited in that queue.

**Fix.** A desk whose packets are over half a second late gives up what is half a second beyond the window by its own clock, as it does when a publisher is silent.

**Test.** `a_loss_notice_is_on_time_behind_a_very_deep_queue`.
