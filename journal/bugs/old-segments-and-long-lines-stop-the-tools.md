# Old segments held a recorder up, and a run of zeros aborted a replay

Status: fixed

**Found by:** outside tests of the operator's tools and of networks.

**How it showed.** On 2,000 old segments and a slow disk, a recorder wrote nothing for 26 s and lost 260,000 messages. A recording that ended in 2 GiB of zeros made `replay` run out of memory.

**Cause.** Every old footer was read before the first write. A line could have any length.

**Fix.** Old segments are measured, read and deleted for at most about 50 ms between two writes. A line has at most 8 MiB.

**Test.** `a_sweep_stops_when_its_time_is_up_and_later_ones_reach_the_size_limit` and `a_file_that_ends_in_endless_zeros_is_cut_short`.

**Cost.** After a start, deletion waits until enough old segments have been looked at.
