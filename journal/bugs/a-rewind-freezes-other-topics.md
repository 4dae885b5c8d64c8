# A short gap waits for a long rewind of other topics

Status: fixed

**Found by:** an outside test of streams, on real processes.

**How it showed.** During a rewind of 16 MB on a port of 50 Mbit/s, a cut of 0.2 s froze the desk's five thin topics for 4.6 s.

**Cause.** A sweep sends the oldest first. Only two streams, each lacking less than a packet, could go ahead of that.

**Fix.** Any streams whose holes are under half as old as the oldest get every other packet, least first, up to a quarter of the debt.

**Test.** `a_short_gap_in_other_streams_does_not_wait_for_a_long_rewind`. The real script passes.

**Cost.** The old debt goes at half its speed meanwhile.
