# A desk behind a shaper is flooded by merged lanes, and stays so

Status: partly fixed

**Found by:** an attack on [another fix](thin-lanes-fill-a-shared-link.md), which caused it, on real processes.

**How it showed.** Two desks with ports shaped to 1.5 Mbit/s wanted 0.9 of a bus of 12. When other desks strained the bus, they were 3 to 9 s late. If they polled every 100 ms, they lost hundreds of messages, with notices.
Routed publishers that began with few lanes flooded such desks too, and never went on to more.

**Cause.** A token bucket passes packets back to back until it is empty, so the desks said that the whole bus would fit. Only a desk that said *flooded* could then part the lanes, which one that polls seldom, or has a policer, never said.
And while lanes were being merged, the routers' leave to use more was ignored.

**Fix.** Lanes part for any strained desk that no longer says it has room. Heavy loss of merged lanes ends that claim for ten minutes, unless pairs agree closely or the desk's own socket overflowed. New lanes are laid out under strain too.

**That did not do for a desk that polls seldom,** as an attack on real processes showed: it stayed flooded for up to 18 s, and lost up to 2,589 messages. It sees no queue, and never says that it is strained.
Now heartbeats that reach its socket over 100 ms late while lanes are merged end its claim to room, and lanes part for a desk without that claim that is `Behind`.
Simulated, with a token bucket that the simulator now has, it lost in 5 draws of 5, and now in none. In one real run of that attack it was 2.4 s late and lost nothing, but called a publisher silent for a second. The second fix has not been attacked by someone else.

**Left.** Such a desk is still flooded once, until it has noticed. In the simulator it freezes for 0.4 to 0.8 s, where one on a plain port waits 45 ms, so `merged_lanes_do_not_freeze_desks_behind_shapers` is expected to fail. One that polls seldom behind a deep queue is seconds late.

**Test.** `merged_lanes_cost_desks_behind_shapers_no_message`, `merged_lanes_part_for_a_shaped_desk_that_polls_seldom`, `lanes_part_for_a_desk_that_is_strained_and_no_longer_sure_of_its_width`, `lanes_that_routers_have_had_time_for_are_used_under_strain_too` and `heavy_loss_of_merged_lanes_overrules_them_even_if_the_desk_polls_seldom`.

**Cost.** A desk that loses heavily for another reason keeps its lanes apart too. With four [such desks](lossy-desks-fill-anothers-link.md), a rack with 1.3 times the room lost some 600 messages in 8 simulated draws of 10, where it had lost 200 in 3.

**Attacked by someone else:** Real processes on busy cores, some 50 runs with buckets of 6 kB to 1 MB. No desk that polls all the time lost anything, though some were 5 s late. One that sleeps for 0.1 or 0.25 s was flooded for up to 18 s, and lost 4 to 2,589 messages in four runs, three of them with the largest bucket, whose queue is 4 s long. By reading, such a desk seldom says that it is strained.

**Attacked by someone else:** On real processes, after the mend for desks that poll seldom, one that sleeps for 0.25 s lost nothing and was at most 1.7 s late with buckets of 1 MB and 64 kB, where the build before lost 2,712 and 3,916 messages (one run each). In five runs, a sleeping or slow desk among twenty behind a link with 1.4 times the room cost its healthy neighbours no message. They were up to 0.4 s late, as in one run of three without it.
