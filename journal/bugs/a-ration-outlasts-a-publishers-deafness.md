# After a publisher has been deaf, desks ration their requests for seconds

Status: fixed

**Found by:** an outside test of recovery, on real processes.

**How it showed.** One publisher of sixteen received nothing for 2 s, twice. Its 24 desks, which lost 1%, froze for 7 s.

**Cause.** Unanswered hellos passed for a full way back, and spaced requests by up to 2 s. After a second trouble within 5 s, each answer took only a tenth off that.

**Fix.** A full line still passes somebody's fetches. If a desk has been fetching in vain for 250 ms, and heartbeats say that nobody is asking, its lost hellos count for nothing.

**Test.** `every_hole_is_mended_within_a_second_after_a_publisher_has_twice_been_deaf`. Over 8 simulated draws the slowest desk is current after 0.7 s, not 3.5. In one of 24 more it took 1.08 s. In one real run the freeze was 2.7 s, of which 2 are the fault.

**Cost.** Requests to a deaf publisher are bounded only by the desk's share of the bus's 10,000 a second.
