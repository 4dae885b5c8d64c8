# `doctor` finds nothing wrong on a path with an MTU under 1,280, nor with a publisher's smaller `max_datagram`

Status: partly fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 9 runs of 9 it gave 0 at a desk that got none of 80 messages of 1,400 bytes. It also passed a publisher with a `max_datagram` of 600, which drops a desk's longer requests.

**Cause.** It concluded something only when the shorter filler came and the longer did not, and never looked at the longer one's length.

**Fix.** Eight welcomes with no filler between them fail the check `mtu`, and so does a full filler that is shorter than this host's setting. `doctor` waits for the verdict.

**Still open.** `doctor` must run at the desk. The desk does not report such a path, so from elsewhere nothing names the cause. That needs a flag in the report, and a way
for the desk to tell lost fillers from probes that a busy publisher passed over. It has not been tried. `a_desk_whose_mtu_is_below_the_base_says_so` is expected to fail.

**Test.** `a_path_that_not_even_halves_of_packets_fit` and `a_publisher_with_a_smaller_max_datagram`. The tester's case then failed the check in 9 runs of 9.

**Cost.** None.

**Attacked by someone else:** only for false alarms: 18 runs on a sound path at up to 20% loss, on real processes, gave none.
