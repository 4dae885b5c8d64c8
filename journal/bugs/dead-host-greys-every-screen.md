# A publisher that wakes from a pause turns every screen grey for 15 s

Status: fixed

**How it showed.** On the fake clock, one publisher was paused for a second, and another crashed meanwhile and was replaced on a spare host. When the first woke, a healthy desk was told `Behind` of `>`, though it lacked nothing.

**Cause.** The publisher read the dead host's last heartbeats from its socket, and named that host as one that it hears. [One such name](publisher-shut-out.md) put a desk behind until the name was forgotten.

**Fix.** A heartbeat [counts for when it was sent](two-waking-publishers-grey-every-screen.md). And a life that the desk has heard for itself must be named again, over 300 ms later, since it may only just have died.

**Test.** `a_dead_host_that_a_paused_publisher_names_on_waking_greys_no_screen`. `a_host_that_was_heard_once_and_is_shut_out_now_is_still_missed` guards the other side.

**Attacked by someone else:** On real processes, a publisher was paused for 1 or 2.4 s while another crashed and was replaced on a spare host, 8 times. `Behind` of `>` lasted no longer than the pause.
