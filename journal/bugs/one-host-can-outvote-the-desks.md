# One desk can use up what is set aside for unicast

Status: a limit

**How it shows.** On the fake clock, a desk without multicast that takes every topic spends `unicast_budget`, and a later one that wants less is told `OverBudget`.

**Cause.** The budget is finite, and goes to whoever asked first.

**Why it is open.** No bus could serve both desks of the test: their messages alone come to 4.17 MB a second of the budget's 4.19, and headers add over 0.2. The test also demands that the first is served while it is alone.
So to pass, a publisher would have to drop a desk that it is serving because another has no multicast, and the fourth promise forbids that: as it is, the newcomer's trouble stays its own. Where the messages fit three quarters of the budget, [both are now served](over-the-unicast-budget.md).

**No bus keeps the fourth promise here.** Take two desks that each fit the budget and together do not, and let multicast fail for one and later for the other. Until the second fails, the run is the same as one in which it never does,
so the first must be served: to refuse it would lose messages that fit. From then on one of them must lose, and would not have if the other's multicast had held. So one desk's trouble costs another, whichever is chosen.
Only a fixed share for each desk makes their fates independent, and with a thousand desks that refuses nearly all. The choice that is left is whom it costs, and we spare the desk that is being served. The other is told `OverBudget`.

**Test,** expected to fail. `one_desk_that_takes_everything_does_not_keep_a_modest_one_without_copies`, in `scenarios/unicast.rs`.

**Checked by someone else:** the sums are right (1.67 and 1.25 MB a second, the second twice), and the argument holds for desks that together pass the budget. **It does not cover those that fit:** a newcomer is refused from three quarters of the budget, though those already served are kept up to nine tenths.
[That is now done](peers-near-the-budget.md), and does not pass this test.

**Closed as a limit.** The expected failure is replaced by a test of the most that is possible, `a_desk_beyond_the_unicast_budget_is_told_so_costs_the_served_one_nothing_and_is_served_when_there_is_room`.

**The argument and the new test, checked by someone who wrote neither.** Sound. The new test took any one range for the latecomer's account, so it would have passed with both ends missing. It now wants every message since the subscription, and passes.
The limit is in docs/promises.md, under copies, and docs/security.md has its use by an attacker.
