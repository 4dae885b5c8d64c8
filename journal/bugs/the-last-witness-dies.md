# A life that a desk has only heard of is never named if its witnesses die too

Status: partly fixed

**Found by:** the swarm (`--promises-only`, seed 33077689), in the simulator.

**How it showed.** A desk started 50 ms before a publisher crashed, and lost its one heartbeat. A second publisher named that life, and then crashed too. The desk was `Behind` on `>` for a window, which the judge took for a false alarm.
The alarm was true. What followed was not: the desk became `Current` with no notice. So it did, on the fake clock, while the life went on publishing unheard.

**Cause.** The notice for a life that was never met came only from a witness's list of ends. With no witness left, the search for it just lapsed.

**Fix.** When the search lapses for a life that had answered a witness, the desk gives the open notice for `>`. If it never heard the life itself, it does not know the name, and the notice has the address and port instead.
The search lasts at least 2 s, so that a witness that lives can tell first. The judge now takes that wait for a cause of `Behind`, but only if it ends in this notice ([changed tests](../changed-tests.md)).

**Test.** `so_it_is_if_that_one_has_spoken_of_it_and_then_crashed` in `scenarios/epochs.rs`, and `a_life_whose_only_witness_dies_is_named` in the simulator. So do 100 other draws pass, where 13 failed.

**Cost.** With a window under 2 s, `Behind` of `>` can last that long after the life was last named.

**Attacked by someone else:** a review found that the notice was not counted, which is mended, and that a watch which expects nobody becomes complete and fresh without such a life. That is open: `a_watch_waits_for_a_life_whose_witness_has_gone` in `lineside-state/tests/scenes/endings.rs` is expected to fail.

**Tried.** The watch was made to wait for the address. No successor has that name, so it waited for good after a restart, and the random scenes (`chaos`, seed 21) failed. The fix that is left to try is for a sighting to carry the life's name and whether it keeps state.
