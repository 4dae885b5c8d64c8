# `sub --count` gives 1 for a cut

Status: fixed

**Found by:** an outside test of the operator's tools, `outside/finds/tools/sub-with-a-count-gives-1-for-a-cut`.

**How it showed.** A desk's cable was out while a publisher came and went. `sub --count` gave 1, with no word of the cut.

**Cause.** It looked at the count before the cut.

**Fix.** Every reason for 3 comes first. One that never heard any publisher still gives 1.

**Test.** `a_count_that_is_not_reached_after_a_cut_gives_3`.
