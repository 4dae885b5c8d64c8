# Hunting for tests that fail now and then

A commit passed CI once and failed it the next time, in a test that [failed every other run](bugs/the-dissector-fails-on-every-other-start.md). One pass proves little.

Every Rust test program with a real clock was then run 17 times, and those of the other languages 6 times, on cores with a load of 50 to 180. Three more failed.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `either_lan_may_lose_30_percent` | 3 of 57 | Probably the sending thread lost its core between the two LANs, for longer than a desk waits for the second | The desk is polled only between batches. Then 0 of 40 |
| `multicast_reaches_members_only` | 2 of 17 | By reading: the switch's counters were read while packets waited in a busy CPU's backlog. Busy loops alone did not bring it back in 90 runs | It waits for that backlog |
| `test_a_slow_loop_over_a_list_is_told_…` | 1 of 6 | The machine stalled for 0.7 s, and a true `Blackout` came before `Behind` | Only a message may not come there |

## A sign of life that ran out

`stat_shows_a_member_that_has_lost_its_source` failed in both of two whole runs that shared a machine, and passed six times of six alone. It gave one sign of life, which lasts 500 ms, and then waited for `stat` to say `running`.
If no look falls within that time, `STALE` is right for good. That cause is from reading. A sign before each look was steady, but no longer proved that one suffices.
The test now gives one again, and lets it last an hour. So it also proves that `-` alone brings `STALE`. A second test lets a sign of 500 ms run out.
