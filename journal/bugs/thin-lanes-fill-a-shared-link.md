# Many desks behind a lossy link that is over half full lose messages with no fault

Status: open

**Found by:** the swarm (`harsh` 70037 and 1009), in the simulator.

**How it shows.** Sixty desks share an uplink that is 0.56 full, at 1.4 to 2.3% loss. Those with no fault lose 8,000 to 58,000 messages, with notices.

**Cause.** Parity and repairs take a third to a half of the link, even on the longest blocks. Lanes no longer merge where that would bring some desk more, since its own port may be what is full, but a shared link carries them all anyway.
Seed 1009 lost nothing in 6 draws with merging, and does in 4 without. Seed 70037 has a queue of three packets, and loses either way, a quarter as much with merging.

**Tried.** Merging always, which floods slow ports. A publisher would have to tell a shared link from many ports, as by whether its desks lose the same packets.

**Test.** `sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing` is expected to fail.
