# An unrelated feed's new run gives a `Loss`

Status: fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** A feed of other topics went from run 20270131 to 20270201, and every durable desk got a `Loss` for `>`.

**Cause.** Names that are out of scope are now visited, and any jump in a feed's runs was doubted.

**Fix.** If the members and all known runs are out of scope, a jump is doubted only if a folder names a run between, or cannot say what followed a run of unknown scope.

**Test.** `a_jump_in_an_unrelated_feeds_runs_is_doubted_only_if_a_run_came_between`.

**Cost.** As for a plain publisher, no notice comes if such a feed had one unheard run of wanted topics that left no mark.
