# One host can pose as many desks, and one desk can use up what is set aside for unicast

Status: open

**How it shows.** On the fake clock:

- Forty desks at one host say that they are strained, and the block time rises for the honest one.
- One member of a crowd that is catching up sets the speed of its shadow, down to a quarter of the median. Live data is not slowed.
- A desk without multicast that takes every topic spends `unicast_budget`, and a later one that wants less is told `OverBudget`.
- One desk with a small MTU, whose copies would exceed that budget, has long packets split for everybody. Nobody loses a message by it.

**Cause.** A desk has no identity but its address. The budget is finite, and goes to whoever asked first.

**Why it is open.** No fix was tried. One vote for each host would not do: a host can take as many addresses as it likes, and real desks share hosts and NATs.
To tell desks apart takes a key for each, and posing is the forgery that a bus with no key, or a holder of the key, is allowed. For the budget, some desk must go without,
and to serve the cheapest first would let any newcomer take a served desk's place. To set every slower member apart would send it a copy of its own, over a link that it may share. To refuse to split would lose the narrow desk's messages.

**Tests,** all expected to fail. `one_host_that_poses_as_many_desks_does_not_decide_the_block_time_of_all` in `scenarios/floods.rs`, `one_slow_member_does_not_slow_its_shadow` in `publisher/catch_up/members.rs`, and
`one_desk_that_takes_everything_does_not_keep_a_modest_one_without_copies` and `nor_does_it_when_its_copies_would_exceed_the_budget` in `scenarios/unicast.rs`.
