# One host can spend all of `unicast_budget`

Status: partly fixed

**Found by** reading, and then shown on the fake clock: ten desks of one host kept a desk of another out.

**Cause.** Desks were served in the order of their asking, wherever they were.

**A fix that was undone.** The desks of one address are admitted as far as three quarters of the budget, where all together get nine tenths. An address's first desk is not held to that.

**Option rejected.** Equal shares by host would waste nothing, but would take copies from desks that have them, against the promise that the first comers keep theirs.

**Wrong at first:** the share also took copies from desks that had them, when the feed grew. A review found that, and `the_desks_of_one_host_keep_their_copies_when_the_feed_grows_past_its_share` guards it.

**Test.** `many_desks_of_one_host_leave_room_in_the_budget_for_another_host`.

**Cost.** A site behind one NAT that filled the budget alone has room for a sixth fewer desks. One who has two addresses, or whose desks want more once they are admitted, can still spend it all.

**Why it was undone.** Four desks behind one NAT, which used half of the budget, were told `OverBudget` with nobody else asking. To take a place from them only when another host asks would break the promise that those who came first keep their copies.

**What stands.** The last tenth was never given to any desk. While one host has over half of the budget, the desks of others are now served as far as 98%. Nobody loses a place that it would have had.
A host that fills the table of 4,096 also gives up an unserved place to each new host. The tests are `one_host_leaves_room_for_anothers_desk_that_needs_a_twentieth_of_the_budget` and `a_host_that_has_filled_the_table_does_not_keep_another_out`.
It costs the backlogs of desks without multicast most of their room, while that reserve is in use.

**Left.** A desk that needs over 8% can still be kept out, as in the first test, which is expected to fail. Its seven first comers leave too little for an eighth. To serve it, a publisher must exceed the budget, take a first comer's copies, or have refused one while there was room.
