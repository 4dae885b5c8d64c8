# Repairs take the room that a crowd's backlog needs

Status: mostly fixed. The crowd catches up just as the window ends, and loses a little in some runs

**Found by:** an outside test of recovery under overload, on real processes.

**How it showed.** Thirty-two desks came back from a cut of 6 s, behind a link of twice their feeds, and lost 60,000 to 99,000 messages.

**Cause.** Their 1% of chance losses took nearly half a feed of repair. On thin feeds they missed the queue and asked for unicast repair, and catch-up groups had the share of quick lanes.

**Fix.** Desks behind a crowd's queue back off, and repairs get a smaller share while long backlogs are at risk. [The journal](../one-owner-for-the-catch-up-rate.md) has each change's gain.

**Test.** `repairs_leave_a_crowd_that_is_back_from_a_cut_the_room_that_it_needs`.

**Cost.** Meanwhile healthy desks wait longer for repairs. Their longest freeze was 0.4 to 0.5 s, where it had been 0.2 s in runs with no overflow.
