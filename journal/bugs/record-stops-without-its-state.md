# `record` gave 0, and called its file whole, without the state that it was still fetching

Status: fixed

**How it showed.** `record --timeout 300ms` of a topic with 300,000 keys wrote none of them, ended the file with `"behind":false`, and gave 0.

**Cause.** [When it stopped](stopping-with-a-gap.md) it asked only its subscriber whether anything was missing. State comes by a watcher.

**Fix.** It also waits for the watcher to be complete, current and drained, except for publishers that have closed after giving it their state. If it is not within 2 s, it gives 3.

**Test.** `record_does_not_end_well_without_the_state_that_it_was_fetching`.

**Cost.** A very short recording lasts until its watch is complete, which is about a fifth of a second.

**Attacked by someone else:** on an empty bus, beside 35,000 changes a second, and across and after a close. It never waited for nothing, nor gave 3 without cause.
