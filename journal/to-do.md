# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-seeds/compare-draws` runs a test on other draws for two builds.
One pass of the real-process tests [proves little](unsteady-tests.md).

1. **Wrong answers:** the first section of the known issues. Many have had no attempt, and many have no expected failure. Start with [the witness that was cut off](bugs/a-witness-that-was-cut-off-hides-a-crash.md).
2. **Recovery.** [Its entry](recovery-under-overload.md) has the next steps. Overloaded desks still leave their lanes, and no floor on the catch-up rate has gone. [Lanes that mend through stalls](lanes-through-stalls.md) and [the first messages](first-messages.md) list what is left of those.
   `publish` [can still wait](bugs/recovery-holds-up-publish.md) for catch-up. The costlier simulator is in the history, and turns four tests red.
3. **A possible regression:** 540 desks [froze for longer at the start](what-the-fixes-of-0.3.0-cost.md) in two runs of three. A busy publisher now gets more hellos, with patterns in them.
4. **False alarms that the fixes brought:** a standby's return, `max_age` with a quiet member, and receipts for desks with many patterns. A loss upstream of `pub` costs its window.
5. **The judges.** [The check of the changed tests](changed-tests-after-51845137.md) names an excuse in the histories' worlds that is too wide, and two simulator tests whose 24 draws are not recorded. Those worlds have no read errors or slow readers.
   The random worlds of members and of histories still fail now and then on fresh draws, so a change to the protocol can turn them red.
6. **Checks that have not been run on this release:** `make outside`, `make finds`, `make soak`, `make test-networks`, fuzzing of the new parsers, and the speed of requests and of durable desks.
7. **Speed and size.** No goal against Aeron is met, and the core has grown.

## Expected failures with no ceiling on their losses

Each needs `loses_at_most`, at up to twice the greatest total of several draws. [The mechanism](stricter-judges.md#expected-failures) is there. The totals were not measured, because recovery was being changed, and each change gives new draws.

- In `lab/lineside-sim/tests`: every `KnownBug` whose rule is a loss, in `bystanders.rs`, `crowds.rs`, `draws.rs`, `retiring.rs`, `strained.rs`, `swarm.rs` and `unsaved.rs`. Start with those whose ceiling covers every seed. Those that assert through `rules` already count their losses.
- In `crates/lineside-proto/tests/scenarios`: `desks_that_cannot_stay_for_an_answer_lose_nothing`. It lost 80,000 to 148,000 messages in eight draws, which leaves little to bound.
- Expected freezes have no bound on their length either.
