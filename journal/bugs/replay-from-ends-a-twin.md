# `replay --from --onto` ends the twin that desks follow

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Two live publishers had one name, and only the elder made changes. In a replay from the middle, a desk was out of date and stale for good: 4 runs of 4.

**Cause.** The elder's change opened an actor, though it could not be played without those before it. A new actor ends all of its name that have no lines to come.

**Fix.** A new actor no longer ends a twin that is merely idle. That alone would not do, since the elder would be the younger on the replay's bus, and desks would follow it. So twins whose beginnings were skipped are opened first. An earlier fix, which left out such an elder, missed its first change and its plain messages.

**Test.** `a_replay_that_begins_after_the_first_change_of_an_elder_twin_does_not_end_the_younger` and `a_replay_from_the_middle_goes_on_with_an_idle_twin_when_its_elder_first_speaks`.

**Cost.** 25 ms for each such twin.

**Attacked by someone else:** not yet
