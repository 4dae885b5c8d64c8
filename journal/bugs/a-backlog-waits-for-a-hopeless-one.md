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

**Left.** With `s` feeds to spare, a backlog of `B` needs `B (1 − s) / s` of its window, which may be over a third. A sweep knows neither. `nor_does_it_on_a_link_with_less_room` is expected to fail.

**Tried.** In five simulated draws of that test the short backlogs lose 3,400 messages on average. With 0.6 of the window in place of a third they lose 740, and 350 if they move at any age. Neither mends it, and the last has done harm before.
