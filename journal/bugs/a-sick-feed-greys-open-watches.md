# One sick publisher of other topics keeps every open watch from being fresh

Status: fixed

**Found by:** a tester of the latest fixes, on real processes. [The fix for a watch after a cut](fresh-just-after-a-cut.md) caused it.

**How it shows.** A watch with a wildcard expects nobody, and its own publisher is healthy. On another host one with no state pauses for 0.5 s in each 1.5 s, or is killed every 8 s. `status` is then never fresh, or only in flickers.
It errs on the safe side. Keys stay live, no stream is `Stale`, and `watch_expecting` avoids it. `get` with no `--expect` fails, and `sub` may give 3.

**Cause.** A host that falls silent looks the same as a cut with the others on the desk's side, in which a publisher may have begun unheard.

**Fix.** None. The fix that caused it is kept, since a watch that is wrongly fresh is worse.

**Left to try.** To doubt nothing while most hosts are heard would spare a large bus. But it brings the wrong answer back for a desk on the larger side of a cut, and does nothing with two hosts.
A heartbeat could instead say that its sender was stopped, or is asking after no life, which would end the doubt after a pause. It would not help after a crash.

**Test.** `nor_between_the_pauses_of_one_that_keeps_pausing` in `scenarios/epochs.rs` (an expected failure at the time).

**In the end.** The first heartbeat after a stop says how long that was, and that time is no sign of a cut ([why](../unseen-lives.md)): `a_publisher_that_keeps_pausing_leaves_no_doubt_of_a_cut_between_its_pauses`. While a host is silent, or after a crash, the doubt is real, and stays. That limit is in docs/promises.md.
