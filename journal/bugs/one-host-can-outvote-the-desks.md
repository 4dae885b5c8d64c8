# One desk can use up what is set aside for unicast

Status: open

**How it shows.** On the fake clock:

- A desk without multicast that takes every topic spends `unicast_budget`, and a later one that wants less is told `OverBudget`.
- One desk with a small MTU, whose copies would exceed that budget, has long packets split for everybody. Nobody loses a message by it.

**Cause.** The budget is finite, and goes to whoever asked first.

**Why it is open.** No fix was tried. Some desk must go without, and to serve the cheapest first would let any newcomer take a served desk's place. To refuse to split would lose the narrow desk's messages.

**Tests,** both expected to fail. `one_desk_that_takes_everything_does_not_keep_a_modest_one_without_copies` and `nor_does_it_when_its_copies_would_exceed_the_budget`, in `scenarios/unicast.rs`.
