# A fast replay of short jobs runs out of descriptors

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With a limit of 1,024 open files, `replay --onto --speed 10` of 200 jobs gave 1 after 112 of them.

**Cause.** Each closed actor lingers for a window, with about nine descriptors.

**Fix.** The replay raises its soft limit, up to 32,768. If that is not enough, it waits for the oldest closed actor to leave. One real run then played all 200.

**Test.** `a_fast_replay_of_many_jobs_does_not_run_out_of_descriptors`.

**Cost.** With a hard limit of 1,024, some sixty jobs are played in each window, and the whole replay waits meanwhile.

**Attacked by someone else:** Only the first case was run again, once, on real processes with a hard limit of 1,024. All 200 jobs were played.
