# An unheard epoch of other topics gives a `Loss` at every start

Status: fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** A desk read an unrelated publisher's earlier epoch from its folder. Each later start gave a `Loss` for `>` while that publisher was down.

**Cause.** Only an epoch that was heard could be marked as out of scope.

**Fix.** One that was never heard, and had no wanted topic, is marked so if the publishers that serve it are out of scope.

**Test.** `an_unheard_epoch_of_other_topics_costs_no_notice_at_later_starts`, on real processes.

**Cost.** None known. A running desk may still say `Behind` on `>` for a moment when such a publisher restarts, while it looks at the folder.
