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

## Four more, on wire format 9

CI failed once in a test of the languages, and three rounds of the real-clock programs on loaded cores failed two more. Two were bugs of the bus: [a refused desk](bugs/a-refused-desk-never-learns-of-later-topics.md), and [a wrong home](bugs/a-desk-takes-the-wrong-network-for-home.md).

`a_keyed_feed_on_two_lans_loses_a_lan_and_each_member_…` failed 2 of 3 rounds with an open `PublisherGone`, and 8 of 8 with a pause put in after `a`'s restart. `b` gave its last sign of life just after `a`'s crash, so nobody vouched for the time until the restart, and by reading the notice is honest.
The test passed only if it ended first. Now `b` publishes once more after the restart, and no notice is allowed, as before. With a pause of 1.5 s at each of six places it passed 48 of 48.

`a_link_that_blocks_does_not_hold_up_the_other` failed once in four, at a load of 90, with `Expired` for the messages just before its flood. Its desk is not polled during the flood, which had probably outlasted the window. That is not traced, and the test is unchanged.

## The five least steady tests, run again

Each ran 30 times, just before wire format 10, on 18 cores with a load of 60 to 150.

| Test | Failed |
|---|---|
| `a_link_that_blocks_does_not_hold_up_the_other` | 0 |
| `either_lan_may_lose_30_percent` | 0 |
| `multicast_reaches_members_only` | 0 |
| `a_keyed_feed_on_two_lans_loses_a_lan_and_each_member_in_turn_but_no_number` | 0 |
| `every_promise_is_kept_under_every_fault` | 5 |

Every failure of the last had the same form: a few dozen messages or fewer from about 5.3 s were lost, with notices, though the checker judged that they could have been saved.
Two link faults end at 8 s, and the window is 4 s, so those messages expire 1.3 s later. In the failed runs, a desk waited for a core for 40% to 56% of the time, and the slower recovery took 1.6 to 1.9 s.
On four cores of its own, with three copies at once, the same workload passed 18 times of 18, and recovery took 0.35 to 0.60 s.

So the cause is the lack of CPU. `make test` used to run the simulator on the same cores, and now gives real-clock tests cores of their own. The tests are unchanged, and that one can still fail on a machine that other work overloads.

## A replay that ended before its watch began

`a_replay_deletes_no_keys_for_a_successor_of_which_the_recorder_had_only_one_topic` failed about half the time on a loaded machine. Its recording closed the first epoch at time 0, and a new watch is owed nothing from its first 90 ms.
So the test raced the replay against the watch's start. By hand, the watcher missed the key in 1 run of 12 when both started together, and in none of 12 with 0.3 s between them.
The epoch now lives for 2 s, and the assertions are the same. It passed 30 runs of 30 under load. A wrong guess was that the replay crashed the epoch before the watcher could fetch its state: the replay waits for that.

## Sixteen publishers that ran out of memory

`sixteen_publishers_of_one_process_are_refused_before_it_runs_out_of_memory` failed once in CI. The test was right: the process aborted. Each row is real, with twelve copies at once on twelve cores.

| Build | Aborts |
|---|---|
| 0d76491d | 20 of 300 |
| 0e631530 | 26 of 300 |
| That, with twice the allowance for the lanes' copies of unsent messages (a wrong guess, left out) | 30 of 300 |
| A claim that ends is no longer granted again without a look at the limits | 15 of 600 |
| And publishers may have again only what they have held, not what they have claimed | 0 of 600 |

A log of each look showed the first cause. When the publishers' threads run late, about 100 MB of claims become copies in trays and lanes, which are neither held nor claimed. The application could then claim that memory again, with no look.
The second was found by reading: the highest sum of claims passed for memory that the allocator still had, though much of it had never been allocated.
Now a publisher near its limit may be refused slightly sooner. The cost of the extra looks was not measured.

## A flood that starved its own publisher

`a_link_that_blocks_does_not_hold_up_the_other` takes 2.7 s alone. With 16 copies and 14 other tests on four cores, it failed 5 runs of 48, and took up to 52 s (real).
Three had `Expired` for the first messages of the flood, and two had `Overdue` for its last.

The test spun on `try_publish` while the publisher was busy, and so took the core from the sending thread, which is pinned to one. It also left its desk unpolled for the whole flood, which then outlasted the window.
It now polls the desk for a millisecond whenever the publisher is busy. With 24 copies on four cores it passed 96 runs of 96, in 12 s at most. Its assertions, messages and link are the same.

That test and `every_promise_is_kept_under_every_fault` must get work done within a window, so no rewriting frees them from the machine's speed. Nextest now runs each with no other real-clock test beside it, which adds about 20 s.

## The others, looked at again

| Test | Finding |
|---|---|
| `a_desk_that_follows_one_publisher_of_many_…` | 32 of 32 passed under the first load above. Its one failure was a notice for `>`, when a live publisher that had not answered in 2 s still got one. [That rule has gone](overdue-notices.md). The cause is from reading |
| `sixteen_publishers_…` | 120 of 120 passed under the same load |
| `forgeries_cannot_grow_…` | It uses a fake clock and fixed input, so it does not fail by chance. It still takes 255 MiB of 256, so a change that adds a few bytes to each topic will turn it red |
| The C test | One alarm of 60 s covered all its cases, and under valgrind, with eight copies on four cores, they took 44 to 58 s. Each case now has its own. All 24 such runs passed. It still accepts only the topic's own `Behind`, and not one on `>`, which is the stricter reading |

## After CI refused b7a23f1a

That commit had passed on a quiet machine. [A new limit in wall time](bugs/a-publisher-with-nothing-to-send-stops-reading.md) had made one test depend on its thread keeping its core.
The real-clock suite was then run again and again, on cores that simulations kept full.

`after_a_write_fails_the_log_goes_on_beyond_a_hole` failed in the first round. It deletes a segment as soon as the file exists. By reading, if that falls between the file's creation and its first sync, the log makes it again, loses nothing, and rightly shows no hole.
The test now waits until a message is in that segment. Its assertions are the same.

Valgrind then reported a jump on an uninitialised value in `Inbox::receive`. The disassembly showed that the compiler had moved an overflow check out of a new loop, to where it tested the contents of a `None`.
That is harmless. The value is now zero when there is no step of the clock, which gives the same waits, and nothing is suppressed.
