# A publisher that wakes from a pause turns every screen grey for 15 s

Status: partly fixed

**How it showed.** On the fake clock, one publisher was paused for a second, and another crashed meanwhile and was replaced on a spare host. When the first woke, a healthy desk was told `Behind` of `>`, though it lacked nothing.

**Cause.** The publisher read the dead host's last heartbeats from its socket, and named that host as one that it hears. [One such name](publisher-shut-out.md) put a desk behind until the name was forgotten.

**Fix.** A host that the desk has heard for itself must be named again, over 300 ms later (`RollCall::shut_out`). One waking publisher does not do that.

**Test.** `a_dead_host_that_a_paused_publisher_names_on_waking_greys_no_screen`. `a_host_that_was_heard_once_and_is_shut_out_now_is_still_missed` guards the other side.

**Cost.** Such a host is noticed one naming later, which is up to 2 s if a desk hears only one publisher of forty.

**Attacked by someone else:** a desk that starts after the crash stays current. Two publishers that were both paused, and wake over 300 ms apart, [still raise the alarm](two-waking-publishers-grey-every-screen.md).
