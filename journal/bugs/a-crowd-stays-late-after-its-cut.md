# A crowd on a half-full link stays late for seconds after a short cut

Status: fixed

**How it shows.** Simulated: `workloads/strained/leaving.toml`, with a hold of 6 MiB, cuts 24 desks off for 0.5 s. Its test allows no freeze, and passes on the default seed. In 5 of 10 fresh draws the run is `LATE`:
desks that were cut off get messages up to 1.8 s late, at a time when the lab counts them healthy again. Nothing is lost, and the other rack is not late.

**Cause.** Not traced by itself. It went with the mend for [leases that fill a link](leases-fill-a-link-between-them.md), which also uses more of the room that there is.

**Test.** `a_crowd_on_a_link_with_no_room_for_two_feeds_does_not_stay_frozen_after_a_short_cut`, in the simulator's `strained.rs`.

**Attacked by someone else:** Real processes, once each. Crowds of 16 and 68 were cut off for 3 s behind links with 1.5 and 1.7 times the room, lost nothing and caught up in time ([runs](../outside-runs.md)).
