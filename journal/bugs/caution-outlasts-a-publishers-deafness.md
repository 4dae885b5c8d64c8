# Desks take a second to be current after a publisher has been deaf

Status: fixed

**Found by:** the test of [an earlier fix](a-ration-outlasts-a-publishers-deafness.md), in the simulator.

**How it showed.** Backlogs were paid in 0.3 s, but each new loss then took 50 ms or more to mend, for up to a second.

**Cause.** Unanswered NAKs pass for a path that unicast repair has filled, and keep a desk off the fast path for up to a second.

**Fix.** They do not count while the publisher's heartbeats say that it hears nobody's fetches. All desks are current after 0.25 to 0.27 s, where they took 0.5 to 1.08 (simulated, 12 seeds). No cost is known.

**Test.** `desks_are_current_within_a_second_after_a_publisher_has_twice_been_deaf`.
