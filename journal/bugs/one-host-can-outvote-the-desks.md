# One desk can use up what is set aside for unicast

Status: open

**How it shows.** On the fake clock, a desk without multicast that takes every topic spends `unicast_budget`, and a later one that wants less is told `OverBudget`.

**Cause.** The budget is finite, and goes to whoever asked first.

**Why it is open.** No bus could serve both desks of the test: their messages alone come to 4.17 MB a second of the budget's 4.19, and headers add over 0.2. The test also demands that the first is served while it is alone.
So to pass, a publisher would have to drop a desk that it is serving because another has no multicast, and the fourth promise forbids that: as it is, the newcomer's trouble stays its own. Where the messages do fit, [both are now served](over-the-unicast-budget.md).

**Test,** expected to fail. `one_desk_that_takes_everything_does_not_keep_a_modest_one_without_copies`, in `scenarios/unicast.rs`.
