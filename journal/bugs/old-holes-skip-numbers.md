# A stream that started without its publisher's word skipped numbers between its notices

Status: fixed

**Found by:** the swarm with state, in 7 seeds of 3,000. It came with the mend for topics whose names are late, and was in no release.

**Cause.** Holes from before the subscription were named, since they might be of an unknown topic, while the old messages between them were dropped by their stamps.

**Fix.** Those messages are dropped from the hold too, so one notice covers all. A hole from before every subscription is not owed at all.

**Test.** `notices_for_old_holes_leave_no_number_out`, in the simulator.
