# A durable desk of many patterns reads a history more slowly than it is published

**Status:** fixed.

**Found by** a [timing of the interfaces](../timing-the-interfaces.md), which had not covered backlogs.

**How it showed.** With 300 patterns and 300 topics, a desk read a backlog of 100-byte messages at 220,000 to 390,000 a second, on a whole core (real, four runs, at 51845137 and later).
A full desk is sent 420,000 a second, so it would never have caught up. No such desk was run.

**Cause.** Each block of a history names its topics afresh, about one for every two messages. The desk tried each name against every pattern in turn. The publisher's side already had a tree of patterns.

**Fix.** The desk uses the same tree. It reads 1.5 million a second.

**Test.** Tests do not measure time, so `bench/interfaces/run --interfaces backlog` shows it. The tree is checked against `topic::matches` by `any_two_patterns_select_what_either_does_alone`.

**Cost.** About 300 bytes for each token of a pattern.
