# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-seeds/compare-draws` runs a test on other draws for two builds.
One pass of the real-process tests [proves little](unsteady-tests.md).

1. **Wrong answers:** the first section of the known issues. Many have had no attempt, and many have no expected failure. A crash in a partition whose host never answers again is one.
2. **Slow catch-up on starved machines.** [54 desks at half the rate](where-the-time-goes.md) fell a window behind with idle cores. The simulator has not reproduced it, so trace a real desk's fetch rate.
3. **The rest of recovery.** `publish` [can still wait](bugs/recovery-holds-up-publish.md) for catch-up. A crowd behind twice its feeds has no margin, [most floors on the catch-up rate remain](one-owner-for-the-catch-up-rate.md), and [first messages are still held](first-messages.md).
   [Lanes that mend through stalls](lanes-through-stalls.md) lists what is left there. The costlier simulator is in the history, and turned four tests red.
4. **False alarms that the fixes brought:** a standby's return, `max_age` with a quiet member, and receipts for desks with many patterns. A loss upstream of `pub` costs its window.
5. **The judges.** [The check of the changed tests](changed-tests-after-51845137.md) names three excuses in the histories' worlds that should be narrower. Those worlds have no read errors or slow readers.
   The random worlds of members and of histories still fail now and then on fresh draws, so a change to the protocol can turn them red.
6. **Checks that have not been run on this release:** `make outside`, `make finds`, `make soak`, `make test-networks`, fuzzing of the new parsers, and faults on many machines. The work on speed has had no outside test, and has not run on one bus with 51845137.
7. **Speed and size.** [What stands in the way](speed-in-0.3.0.md) is listed for each target. The core has grown.

## Expected failures with no ceiling on their losses

Each needs `loses_at_most`, at up to twice the greatest total of several draws. [The mechanism](stricter-judges.md#expected-failures) is there. The totals were not measured, because recovery was being changed, and each change gives new draws.

- In `lab/lineside-sim/tests`: every `KnownBug` whose rule is a loss, in `bystanders.rs`, `crowds.rs`, `draws.rs`, `retiring.rs`, `strained.rs`, `swarm.rs` and `unsaved.rs`. Start with those whose ceiling covers every seed. Those that assert through `rules` already count their losses.
- In `crates/lineside-proto/tests/scenarios`: `desks_that_cannot_stay_for_an_answer_lose_nothing`. It lost 80,000 to 148,000 messages in eight draws, which leaves little to bound.
- Expected freezes have no bound on their length either.
