# A rewind over ended runs of a feed names only one, or none

Status: fixed

**Found by:** outside tests of the core and of histories, on real processes.

**How it showed.** A desk that had heard runs 1, 2 and 3 rewound another topic over them. It got one open `Loss` in run 1, and run 3's messages. A new desk that rewound over a whole run got only `Blackout`, though another publisher had seen that run's members end.

**Cause.** A notice that spans runs was told only in the first. A witness's word on a member's end was dropped once the feed was merged.

**Fix.** A feed remembers the last 64 runs that the desk has left, and names each that a rewind reaches. If no member is old enough to place a subscription, and a witness saw an older member end in that time, the run before is named.

**Test.** `a_rewind_over_several_ended_runs_names_each` and `a_rewind_over_a_run_that_only_another_publisher_saw_gets_a_loss`.

**Cost.** An end does not say which run its member was in. So a rewind to before a rolling restart gets the `Loss` too, where it had only `Blackout`.
