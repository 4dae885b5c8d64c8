# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-seeds/compare-draws` runs a test on other draws for two builds.
One pass of the real-process tests [proves little](unsteady-tests.md).

1. **Wrong answers:** the first table of the known issues. [Simulated worlds with members](a-hundred-thousand-worlds.md) still find a fault once in a few thousand.
2. **The collapse at half the peak rate** on one machine [has got worse](final-measurements.md#half-the-rate-has-got-worse). That entry names the suspects.
3. **Overload on many machines.** Desks hardly notice loss that comes in long runs, so [catch-up keeps a starved relay full](a-thousand-desks.md).
4. **The other losses.** [Each cause](each-cause-of-loss.md) has had one attempt.
5. **The start of a thousand desks** [freezes them for seconds](the-start-of-a-thousand-desks.md). No simulated run at full size and rate has been as long as a window.
6. **The judges.** Many outside scenes still fail, and the `dealt-*` need more than eight cores. [`make test-networks`](long-checks.md) needs a whole run on idle cores.
7. **Speed and size.** No goal against Aeron is met, and the core has some 46,000 lines where 36,000 are wanted.

## Expected failures with no ceiling on their losses

Each needs `loses_at_most`, at up to twice the greatest total of several draws. [The mechanism](stricter-judges.md#expected-failures) is there. The totals were not measured, because recovery was being changed, and each change gives new draws.

- In `lab/lineside-sim/tests`: every `KnownBug` whose rule is a loss, in `bystanders.rs`, `crowds.rs`, `draws.rs`, `retiring.rs`, `strained.rs`, `swarm.rs` and `unsaved.rs`. Start with those whose ceiling covers every seed. Those that assert through `rules` already count their losses.
- In `crates/lineside-proto/tests/scenarios`: `desks_that_cannot_stay_for_an_answer_lose_nothing`. It lost 80,000 to 148,000 messages in eight draws, which leaves little to bound.
- Expected freezes have no bound on their length either.
