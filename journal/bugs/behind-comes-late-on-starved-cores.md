# On starved cores, a desk was told late that it was behind

Status: open

**Found by:** [the audit](../audit-runs.md#with-8-cores-to-itself), in `drawn-8` with seed 9291083 at 89f028d.

**How it shows.** Just after a backlog of 10 s had cleared, `Behind` came 0.33 s after a topic was stale. The desk was waiting for a core for all but 87 ms of that, and the audit allows 50.
It broke 18 checks of 2,303. No old message was handed over without a warning. The run was starved for 42% of its time.

**Cause.** Not found, and the record was not kept. The audit excuses only the longest wait of any one thread in each 20 ms, so it may have counted too little.

**Tried.** On the fake clock, 800 stalls of four kinds, each just after a backlog: all were told in time. The polling thread compiles a socket filter when it changes groups,
but 23 real processes that did so at once on 8 busy cores were each held up for 0.5 ms at most.
One more run at da8d4bf, made to get a record, did not show it, which clears nothing. It was starved for 39%, and its healthy desks' p99.9 was 1.7 s against a limit of 0.45.

**Test.** None fails. `a_stall_that_follows_a_backlog_is_told_within_the_limit` is that attempt.
