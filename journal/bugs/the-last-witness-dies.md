# A life that a desk has only heard of is never named if its witnesses die too

Status: fixed

**Found by:** the swarm (`--promises-only`, seed 33077689), in the simulator.

**How it showed.** A desk started 50 ms before a publisher crashed, and lost its one heartbeat. A second publisher named that life, and then crashed too. The desk was `Behind` on `>` for a window, which the judge took for a false alarm.
The alarm was true. What followed was not: the desk became `Current` with no notice. So it did, on the fake clock, while the life went on publishing unheard.

**Cause.** The notice for a life that was never met came only from a witness's list of ends. With no witness left, the search for it just lapsed.

**Fix.** When the search lapses for a life that had answered a witness, the desk gives the open notice for `>`. If it never heard the life itself, it does not know the name, and the notice has the address and port instead.
The search lasts at least 2 s, so that a witness that lives can tell first. The judge now takes that wait for a cause of `Behind`, but only if it ends in this notice ([changed tests](../changed-tests.md)).

**Test.** `a_life_that_a_desk_missed_is_named_once_if_its_witness_spoke_of_it_and_then_crashed` in `scenarios/epochs.rs`, and `a_life_whose_only_witness_dies_is_named` in the simulator. So do 100 other draws pass, where 13 failed.

**Cost.** With a window under 2 s, `Behind` of `>` can last that long after the life was last named.

**Attacked by someone else:** a review found that the notice was not counted, which is mended, and that a watch which expects nobody becomes complete and fresh without such a life.

**Tried.** The watch was made to wait for the address. No successor has that name, so it waited for good after a restart, and the random scenes (`chaos`, seed 21) failed.

**Then.** A sighting of a life that has topics of state now carries its name and their number, and the watch waits for that name. There was a second way to miss it: after a cut, a heartbeat counted its end, and the witness crashed in the 0.3 to 0.5 s before it was asked.
Then not even a subscriber was told. The desk now keeps that last end, and tells of it when the witness has been unheard for a window, or for 1.25 s if it has left or been replaced. Of several unread ends it knows only those that were the last in some heartbeat.

**Test.** `a_watch_waits_for_a_life_whose_witness_has_gone` and `a_watch_waits_for_a_life_whose_witness_counted_its_end_and_crashed_before_it_was_asked` in `lineside-state/tests/scenes/endings.rs`.

**Cost.** The wire changed: a heartbeat is longer by up to two names where publishers keep state, and as before where none does. The watch waits for such a life even if none of its topics would have matched.

**Attacked by someone else:** On real processes the watch waited for such a life, and the subscriber had its notice, in each of 2 runs with the witness killed just after a cut. But if the witness restarts, the watch is complete and fresh without that life for a window (4 runs of 5), and it goes on waiting for one whose successor began in the cut and has closed (4 of 4). A desk with `peers` also had the notice for a job that had closed before it subscribed (4 of 4).

**Then.** The first of those [is mended](fresh-just-after-a-cut.md). So is the second, which the fix had caused: a life that is only heard of has no known birth, so any of its name that was open after that now counts as later
(`a_watch_does_not_wait_for_a_life_missed_in_a_cut_once_its_successor_has_listed_its_topics`). One that had closed before may be the earlier, and the watch waits.
The third stays, as a cost. The heartbeat does not say when that life closed, so the open notice is true: the desk cannot know that it was owed nothing.

**Attacked by someone else:** The cases of the restarted witness and of the replaced life passed on real processes, twice each. Nothing new was tried.
