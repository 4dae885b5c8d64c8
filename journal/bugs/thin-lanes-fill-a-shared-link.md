# Many desks behind a lossy link that is over half full lose messages with no fault

Status: open

**Found by:** the swarm (`harsh` 70037 and 1009), in the simulator.

**How it shows.** Sixty desks share an uplink that is 0.56 full, at 1.4 to 2.3% loss. Those with no fault lose 8,000 to 58,000 messages, with notices.

**Cause.** Parity and repairs take a third to a half of the link, even on the longest blocks. Lanes no longer merge where that would bring some desk more, since its own port may be what is full, but a shared link carries them all anyway.
Seed 1009 lost nothing in 6 draws with merging, and does in 4 without. Seed 70037 has a queue of three packets, and loses either way, a quarter as much with merging.

**Tried.** Merging always, which floods slow ports. A publisher would have to tell a shared link from many ports, as by whether its desks lose the same packets.

These were tried too, in the simulator, and none was kept. Seed 1009 lost in 12 of the 14 draws that were used for the last.

- Merging fully once distress has lasted. Seed 1009 lost under 900 in 5 draws. But with no way back, a cut of eight desks on slow ports cost their healthy neighbours 1.9 million messages.
- The same on trial, undone when strain spreads or backlogs grow. A few sick desks still cost their neighbours 450,000.
- Counting parity in a lane's load, or always allowing 1.2 times the busiest strained listener's. Each mended some draws, and made slow ports worse.
- A bounded trial. Strain alone brings no listener more than it had. When several hosts have been strained and behind for a second, by no outage, and few others are short of room,
  any may get 1.25 times what the busiest strained one had. The old routes come back if strain spreads, or backlogs grow by over 16 messages a strained desk: less proves nothing, since publishers merge at different times.
  Seed 1009 lost in none of the 14 draws (6 of them fresh), and 39 messages in one of two more. It mended [the flooded ports](each-publisher-fills-a-port.md) too. `harsh` 5116 was no better, and 40 fresh worlds from 6200 lost nothing either way.
  **But healthy desks lost thousands in two tests that pass without it:** `a_rack_with_little_room_and_a_short_queue_loses_nothing_without_a_fault` and `desks_that_are_cut_off_in_turn_cost_a_rack_with_little_room_nothing`.
  They probably need the merge that strain brings at once. Next: keep that merge, and let the trial undo it as well as extend it.

**Test.** `sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing` is expected to fail.
