# A desk with a short backlog loses messages behind desks with a hopeless one

Status: partly fixed

**Found by:** the audit (`medley`), on real processes that were partly starved.

**How it showed.** A desk with no fault started with a rewind of 2 s, as a rack came back from a cut of 11 s. It fell 10 s behind and lost messages, and got more duplicates than messages meanwhile.
Simulated, two desks that were cut off for 2 s beside eight that were for 11 s lose 3,700 messages, though the link has room for theirs. That the audit's case has the same cause is inferred from its counters.

**Cause.** All backlogs of a stream share one sweep, in which only the oldest moves. One at the window's edge never ends, so the next is reached only as it expires too.

**Fix.** While the oldest is being lost at the edge, the next moves instead, once it has only a third of its window left. To let it move at any age made desks with small holds lose four times as much.

**Test.** `a_short_backlog_does_not_expire_behind_a_hopeless_one`.

**Cost.** The desks that are losing messages anyway lose more: about a quarter more in that test.

**Attacked by someone else:** Real processes on busy cores. With 1.6 times the room, a cut and a rewind of 2 s beside eight hopeless desks lost nothing, but were 9.4 s late (one run). With 1.4 times and 2.5 s, beside four, each lost 2,600 to 6,600 messages in three runs of three, and none without those four in two: the last third of the window is too little.

**Later.** There were two more causes. The hopeless left expired cursors in the sweep, so that their own newest passed for the next backlog. And with `s` feeds to spare, a backlog of `B` needs `B (1 − s) / s` of its window, which may be over a third.
Expired cursors are now dropped, and each fetch says when its backlog must begin: at that time with a margin, or at a third. Desks that are at the edge themselves, or off the lanes, go before nobody.

Simulated, with 1.4 times the room, cuts of 2.5 s and of 3.5 s lose nothing in 12 fresh draws each, where 8 of 8 lost. The tests are `a_short_backlog_does_not_expire_behind_a_hopeless_one_on_a_link_with_little_room` and the next. The later fix has not been attacked, or run on real processes.

**Tried.** Without the rule for desks off the lanes, those with small holds lost a sixth more. A first version let a cursor move that was not yet due, and the publisher spun: `no_value_in_any_field_panics_or_spins` caught that.

**Left.** A longer backlog is not known to be hopeless until it has reached the edge, and a shorter one can expire meanwhile. `a_short_backlog_does_not_wait_for_a_hopeless_one_that_is_still_within_the_window` is expected to fail.
And in 1 draw of 16 of the first test, the short backlogs were set apart from the crowd, got a fifth of its speed by unicast, and lost 3,019 messages. None of those 16 did before the later fix.
After the later fix, simulated only: 63 fresh draws of cuts, together or staggered, behind a narrow link. No promise was newly broken and no wide desk newly late, and 6% less was lost.

**Since [the new recovery](../data-plane-status.md),** `a_short_backlog_does_not_wait_for_a_hopeless_one_that_is_still_within_the_window` passes unchanged, and no longer counts as an expected failure.
