# A silent gap beside a stand-in

Status: open

**Found by** the history simulation, in seeds 300 to 899 of `the_rules_hold_in_wider_worlds`.

**How it showed.** Seed 618, with `StandIn`, breaks `NoSilentGap` for message 2 of `w.p0.train.5`. It does so with and without the fixes for the regressions that an outside test of the fixes to histories found.

**Cause.** Not traced.

**Fix.** None.

**Test.** `SIM_SEEDS=618..619 cargo test -p lineside-history-sim wider` shows it. CI does not run that seed.

**Cost.** None.
