# One bad sector cut off the rest of a history

Status: fixed

**Found by:** a design review, and outside tests of histories.

**How it showed.** 18,000 of 20,000 messages never came, the desk froze for 10 s of every 15, and the publisher logged nothing. In a feed, desks lost what the other member had.

**Cause.** A failed read ended the connection, so every visit stopped at the same place.

**Fix.** The failure is logged. If it lasts for 3 s, the page is read as zeros, so its block is a hole, which a desk asks other members for. So it does if a member sends nothing at all.

**Test.** `a_bad_sector_costs_nothing_if_it_passes_and_otherwise_its_block` and `a_member_that_greets_and_then_sends_nothing_is_left_for_another`.

**Cost.** Desks that meet a bad sector wait 3 s, once a minute.
