# A desk that is killed can still lack a message that it should have had by then

Status: open

**How it shows.** Simulated, in the workload of seed 9800710 (`swarm --promises-only --replay 9800710` runs one draw of it). Twenty desks lose 2% of their packets, most of the rest are delayed by up to 140 ms,
and the desks are killed twice. None of that counts as impairment until 250 ms before a kill. In some draws the checker finds a healthy desk that lost a message, as in draw 207, where it is one.

**Cause.** Not traced. The likeliest is that a loss and then a lost or delayed repair take more than those 250 ms, so that the message is late, and its desk is killed before it comes.

**Tried.** Nothing.

**Test.** `nor_do_desks_that_are_killed_with_delayed_messages_on_their_way`, in the simulator's `draws.rs`, is expected to fail.
