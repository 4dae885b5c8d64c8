# `replay --from --onto` ends the twin that desks follow

Status: partly fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Two live publishers had one name, and only the elder made changes. In a replay from the middle, a desk was out of date and stale for good: 4 runs of 4.

**Cause.** The elder's change opened an actor, though it could not be played without those before it. A new actor ends all of its name that have no lines to come.

**Fix.** Such a change of a twin opens no actor beside another of its name. Two real runs of two then matched the file.

**Test.** `a_replay_that_begins_after_the_first_change_of_an_elder_twin_does_not_end_the_younger`.

**Cost.** That elder is not on the replay's bus. By reading, its very first change to a topic, or a plain message, still opens an actor and ends an idle twin. That was not run.

**Attacked by someone else:** The case that showed it now passes on real processes: the desk stayed in step in four replays with `--from` and four without. Nothing else was tried.
