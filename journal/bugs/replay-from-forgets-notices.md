# `replay --from` shows a stale topic as live

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A replay that began in the middle of a publisher's hang had no `Behind` or `Silent`, and gave 0.

**Cause.** Of what came before `--from`, only state was kept.

**Fix.** `Behind`, `Silent` and `Deaf` that still held are played first.

**Test.** `a_replay_from_the_middle_of_a_stale_spell_begins_behind`.

**Attacked by someone else:** a real recording was replayed from inside a cut. State was shown stale, but 150 late messages came with no `Behind`, in 4 tries of 4, since they were the first of their topic.
