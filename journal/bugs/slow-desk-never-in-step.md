# A desk that cannot fetch all its snapshots in one window never gets any

Status: fixed

**How it showed.** With 100 topics of 200 KB and a link of 10 Mbit/s, a desk fetched the state five times over in two minutes, and no topic was in step. One large topic did the same, which the promises called a limit.

**Cause.** Snapshots advance side by side, so all expired unfinished, and each was then fetched again from its start.

**Fix.** A snapshot is copied from the table's last entry to its first, and a key that does not change only ever moves towards the first. So a desk that lacks the last *k* messages of one
snapshot needs only the last *k* of any later one. Nothing changed on the wire, and the publisher still keeps nothing for any desk.

That saves whole messages only. Large values side by side could each expire half fetched, so a stream that gets no message of two snapshots running is *stuck*, and stuck streams take turns (`watch/pacing.rs`).

**Test.** `a_desk_that_cannot_fetch_every_snapshot_in_one_window_gets_them_one_after_another`, `a_snapshot_that_takes_many_windows_to_fetch_is_put_together_from_several`, `large_values_of_many_publishers_are_fetched_in_turn_over_a_slow_link`.

**Cost.** The order of a snapshot is now part of the protocol. Streams take up to two windows to find that they are stuck.

**Attacked by someone else:** 600 random worlds on the fake clock, with slow links, deletes, stragglers, cuts, pauses, restarts and changing watches, gave no wrong map, and every desk got into step. No test needed the refusal of an earlier snapshot's late offer, without which a map can be wrong: `a_late_offer_of_an_earlier_snapshot_does_not_stand_in_for_the_rest_of_a_later_one` now does.
