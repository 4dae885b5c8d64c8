# `sub` gives 0 without a message from before Ctrl-C, if that is the first on its topic

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 5 runs of 30 with no fault, and in 20 of 20 after a cut of 100 ms. With a short `--timeout` it also gave 0 without what `--rewind` asked for, or with no publisher at all.

**Cause.** It stopped by `freshness`, which leaves out unknown topics until they are behind, and unheard publishers altogether. It gave 1 only after `Deaf`.

**Fix.** `sub` and `record` stop by `Subscriber::lag`, which counts both from the first moment. `sub` gives 1 whenever it has heard nobody.

**Test.** `sub_does_not_end_well_before_it_knows_that_nobody_has_begun_its_topic` and `sub_does_not_end_well_before_it_has_looked_for_publishers`. The tester's cases then printed it in all 100 runs.

**Cost.** A stop waits for a heartbeat of each publisher that may have a wanted topic, and `sub` runs for 160 ms at least.

**Attacked by someone else:** stops at 0.1 to 0.7 s after a new publisher's first message, and rewinds with short timeouts, on real processes. They held, unless that publisher's multicast missed the host. Then `sub` gave 0 without the message if it stopped within 0.2 s, or had a timeout of 300 ms or less, though another publisher heard that one.
