# A full table of senders lets copies through the envelope

Status: a limit

**How it showed.** Beyond 4,096 senders, or 16,384 windows of groups, a newcomer's datagrams were not checked at all. The protocol then dropped the duplicates, so no desk's events changed.

**Cause.** The table is bounded, and refusing newcomers would let recordings shut desks out.

**Fix.** A channel that has no room for a window gets a brief one, of its highest eight counters. At least the last 57,344 such channels are kept. Unicast no longer takes one of the groups' windows.

**Tests.** `a_copy_is_refused_though_the_table_is_full_of_senders` and `a_copy_is_refused_if_its_sender_has_since_found_room_in_a_full_table`, in `lineside-seal --test replays`.

**Cost.** Up to 8 MiB, once the table has been full. A datagram with a brief window is refused if eight others overtake it, and is repaired like any other loss.

**What is left** cannot be mended in the envelope. With no trusted clock, a recording of a sender is the same as that sender's first datagram, and recordings can be of more senders than any table holds.
For a proof, play more first datagrams than the receiver has bits of memory. Then two different sets of them leave it in the same state, and some datagram is in one set and not the other.
It is a copy after the one and a newcomer after the other, so either a copy opens or a newcomer is refused. We let the copy open, since the protocol drops it.
A brief window is for one address, so that copies cannot use up the counters of a desk with `peers`, whose requests open from anywhere. One such request played from enough addresses therefore fills the table too.
`so_is_one_that_comes_after_a_hundred_thousand_others` is expected to fail.

**Checked by someone else:** the counting argument holds for an envelope that must judge each datagram at once. One that first challenged a newcomer could refuse every copy, but that is what the protocol's nonce does, one layer up.
A larger table would pass the test and only move the bound. No fix is left that would change an event.

**Closed as a limit.** The expected failure is replaced by a test of the most that is possible, `among_any_number_of_senders_every_newcomer_opens_and_no_copy_of_the_last_57_344_does`.

**The argument and the new test, checked by someone who wrote neither.** Sound, by the counting argument. The new test wants all 120,000 newcomers opened and each of the last 57,344 copies refused, which is all that docs/security.md claims, and it states the limit.
