# With a hold that is smaller than a round trip, healthy desks lose messages

Status: open

**How it shows.** 43 desks with a `held_bytes` of 64 KiB, 5% loss, a round trip of 16 ms, 8 MB a second and a window of half a second lose a fifth of their messages, with notices (simulated, small seed 7413319221367).
The publisher sends fourteen times its feed. With 507 KiB nothing is lost. The swarm hid this, by running such a seed again with the larger hold. None of 8,000 fresh seeds shows it.

**Cause.** Twice the hold arrives while one loss is repaired, so each loss throws away what follows it. That is fetched again, and meets the same loss.

**Tried.** Traced, and not changed. The shadows bring eleven times the feed, and each desk keeps half a feed of that. With repair on request, a desk gains at most its hold in each round trip: 64 KiB in 16 ms is 4 MB a second, of 8.
Only parity sent ahead could pass, so it is not shown impossible. Nor can the setting be refused, since the feed's rate and the round trip are unknown when it is read.

**Test.** `nor_do_those_with_the_smallest_hold`, which is expected to fail.
