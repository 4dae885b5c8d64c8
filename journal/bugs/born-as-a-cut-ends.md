# A life that starts just as a cut ends costs the one before its messages

Status: fixed

**How it showed.** Short jobs of one name ran every 100 ms, and a desk was cut off for one or two of them at a time. Of 120 jobs, 9 were named as lost, though each still lingered and answered (fake clock).

**Cause.** A desk waited for earlier lives only if it had missed the new one's birth. One that was born within a heartbeat of the cut's end was heard first, and admitted at once.

**Fix.** It also waits when heartbeats have just come again, after 150 ms without any from publishers that it expected to hear.
A desk that knows of no publisher cannot tell a cut from an empty bus. So a life that lingers now beats at once when it hears its successor, and such a desk waits 12 ms and a round trip for that.
A desk that hears others and has lost only the earlier life's heartbeats, or is cut off for under 150 ms, has no sign of it. It can still give notices, as it must for a life that it finds too late.

**Tests.** `a_life_that_is_born_as_a_cut_ends_does_not_cost_the_one_before_its_turn` and `lives_keep_their_turns_as_a_cut_ends_at_a_desk_that_knew_no_publisher`, in `scenarios/epochs.rs`.

**Cost.** A publisher that is found just then is admitted 110 to 135 ms later. So is the successor of a bus's only publisher, if that crashed over 150 ms before. The first publisher that a desk finds is admitted up to 40 ms later.

**Attacked by someone else:** On real processes, desks that knew a steady publisher lost nothing in 120 cuts that ended around a successor's birth. Those that knew none had the earlier job named and not delivered in 12 cuts of 192, all ending about 50 ms after the successor was started. By the code, its second heartbeat can come after 45 ms, and passes for its first.

**Mended again.** The earlier life beats at once only for a successor that is under 20 ms old, and the desk relied on that up to 50 ms. A desk that was alone now waits for all heartbeats from 20 ms on. The test is `a_life_that_is_born_just_before_a_cut_ends_does_not_cost_the_one_before_its_turn`.
A second tester found that a publisher on the desk's own host hid the cut, and brought the loss back (17 desks of 192). So now every new life waits as at a desk that was alone, and is admitted 12 to 40 ms later.
The test is `lives_keep_their_turns_as_a_cut_ends_at_a_desk_that_heard_a_publisher_beside_it_throughout`.

**Attacked by someone else:** On real processes, after the second mend, desks that knew no publisher lost nothing in 96 cuts. With a publisher on each desk's own host, the earlier job was named and not delivered in 17 of 192.

**Attacked by someone else:** On real processes, after the third mend, desks with a publisher on their own host lost nothing in 256 cuts, against 11 of 96 in the build before. Of 192 lives that crashed 2 to 150 ms after opening, each was told, and those that lived for 60 ms were delivered, as before. Jobs of one name that closed every 80 ms or so were all delivered at 5% loss in three runs; in a fourth, on overloaded cores and with name conflicts, two desks each had a notice in place of one job, which was not traced.
