# On a path whose delay swings, a desk that hears only heartbeats never catches up

Status: partly fixed

**Found by:** `a_snapshot_comes_in_good_time_over_a_wide_path_whose_delay_swings`, and an attack on [the fix that caused it](a-rack-with-little-room-loses-messages.md).

**How it showed.** A watcher had 49 keys of 1,000 after 10 s. Simulated, two desks without multicast that were cut off for 4 s lost messages in 9 draws of 12, where they had been current in 0.5 s.

**Cause.** That fix let no packets that were over a step apart teach a path's jitter on a strained bus, and such a desk strains the bus itself. Without multicast it now has no copies to learn from either.

**Fix.** Only heartbeats that have been thinned to one in three teach nothing, and they are thinned only while a desk that has multicast is strained. Heartbeats also keep a jitter that is known from fading.

**Tests.** That one, and `a_desk_without_multicast_on_a_path_that_jitters_catches_up`.

**Left.** Those desks are current in 1 to 3 s. With two slow applications elsewhere on the bus it takes 3 to 6 s, and 15 in one draw of 12, where it took 1.4. They lost nothing in those draws.
In 30 later draws with no slow applications, 11 took over 2 s and one took 9.9. `a_desk_without_multicast_on_a_path_that_jitters_always_catches_up_within_two_seconds` is expected to fail.
