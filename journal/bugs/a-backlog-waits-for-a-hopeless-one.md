# A desk with a short backlog loses messages behind desks with a hopeless one

Status: open

**Found by:** the audit (`medley`), on real processes that were partly starved.

**How it shows.** A desk with no fault started with a rewind of 2 s, as a rack came back from a cut of 11 s. It fell 10 s behind and lost messages, and got more duplicates than messages meanwhile.
Simulated, two desks that were cut off for 2 s beside eight that were for 11 s lose 3,700 messages, though the link has room for theirs. That the audit's case has the same cause is inferred from its counters.

**Cause.** All backlogs of a stream share one sweep, in which only the oldest moves. One at the window's edge never ends, so the next is reached only as it expires too.

**Tried.** The first backlog that is well within the window moves beside one at the edge. The two desks then lost nothing in 3 draws, but the eight lost a quarter more, and with small holds twice as much,
where the two had lost nothing anyway. It was not kept. Next: let it move only when it would otherwise expire.

**Test.** `a_short_backlog_does_not_expire_behind_a_hopeless_one` is expected to fail.
