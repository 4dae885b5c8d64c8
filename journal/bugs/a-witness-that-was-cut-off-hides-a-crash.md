# A witness that was cut off hides a crash

Status: open

**Found by:** an outside test of the core, on real processes.

**How it showed.** A witness was cut off from a publisher for 5 s, in which that sent 40 messages and crashed. A rewind over them got no message and no notice.

**Cause.** A witness dates an end by when it last heard the epoch. That is only a lower bound, and desks take it for an upper one.

**Fix.** None yet, and none has been built. A crash at the start of the silence and one at any later time give the witness the same datagrams. To be safe with those alone, every new subscription would get a `Loss` for every crash that has had no successor.

Two bounds are worth trying: a successor's birth, and an ICMP "port unreachable" in answer to the witness's hello. Until one of those comes, the end would count as open, for a window at most.

**Test.** `a_rewind_over_a_crash_that_its_witness_was_cut_off_from_gets_a_notice` is expected to fail.

**Cost.** None.
