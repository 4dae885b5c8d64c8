# One host can spend all of `unicast_budget`

Status: open

**Found by** reading, and then shown on the fake clock: ten desks of one host kept a desk of another out.

**Cause.** Desks were served in the order of their asking, wherever they were.

**A fix that was undone.** The desks of one address are admitted as far as three quarters of the budget, where all together get nine tenths. An address's first desk is not held to that.

**Option rejected.** Equal shares by host would waste nothing, but would take copies from desks that have them, against the promise that the first comers keep theirs.

**Wrong at first:** the share also took copies from desks that had them, when the feed grew. A review found that, and `the_desks_of_one_host_keep_their_copies_when_the_feed_grows_past_its_share` guards it.

**Test.** `many_desks_of_one_host_leave_room_in_the_budget_for_another_host`.

**Cost.** A site behind one NAT that filled the budget alone has room for a sixth fewer desks. One who has two addresses, or whose desks want more once they are admitted, can still spend it all.

**Why it was undone.** Four desks behind one NAT, which used half of the budget, were told `OverBudget` with nobody else asking. To take a place from them only when another host asks would break the promise that those who came first keep their copies.
