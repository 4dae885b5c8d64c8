# A replay shows late messages as live if they are their topic's first

Status: fixed

**Found by:** a tester of [the fix for `--from`](replay-from-forgets-notices.md), on real processes.

**How it showed.** Replayed from within a recorder's cut, 150 messages that were recorded under `Behind` came with none.

**Cause.** An actor waited for desks to fall behind only from the start of its doubt. A topic that it declared later was played, and the doubt ended, before they knew of it.

**Fix.** It then declares all its topics, and waits again. That at first left out topics that keep state, as another tester found. To wait for each of those in turn made a replay crawl, as a third found, so their changes are held meanwhile.

**Test.** `a_topic_that_begins_in_a_stale_spell_begins_behind_in_a_replay`, `a_state_topic_that_begins_in_a_stale_spell_begins_stale_in_a_replay` and `many_such_topics_do_not_hold_a_replay_up`.

**Cost.** Topics that began later in the recording are then `Behind` with the rest.

**Attacked by someone else:** real processes, with a recorder that was cut off or paused. It holds for plain topics, and for a life that begins in the spell. A topic of state that begins in it has its late changes replayed with no `Stale`, in six runs of six.

**Attacked by someone else:** at `4e2faf8`, on real processes, a replay waited 250 ms for each topic with state that began in a stale spell. With 60 of them, a recording of 7 s took 19 s (2 runs of 2). At `2f90224` the same runs passed.
