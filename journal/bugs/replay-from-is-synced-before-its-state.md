# A replay from some moment is `Synced` before it has loaded the state

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A publisher began empty, or declared topics at first use. With `replay --from --onto`, a waiting `get --expect` gave 0 with none of 200 keys, or with 2 to 97 of 301. No fault was needed.

**Cause.** An actor waited only for the topics that its original had when it became complete, and not for those that it had by the time of `--from`.

**Fix.** No actor is complete, or ends, until [the whole first state has been played](replay-from-shows-dead-state-as-live.md). Nine real runs of nine then had every key.

**Test.** `a_replay_from_some_moment_is_complete_only_with_all_the_topics_of_that_moment`.

**Cost.** Desks get no publisher's state until every one has loaded its own.

**Attacked by someone else:** The first cases had every key in 9 real runs of 9, and so did a waiting `get` of twelve publishers in 12 of 12. In 54 real replays of random stretches of six recordings with kills, restarts, pauses and cuts, no live value was wrong at the end, but 9 ended with a topic stale or missing where the file differed, as before the fix. One cause repeats (4 runs of 4): with `--from`, an elder twin's first `early` line ends an idle younger twin, whose state is then stale for good.
