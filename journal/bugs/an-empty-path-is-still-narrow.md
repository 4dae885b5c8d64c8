# A backlog crawls over a path that has become wide again, and expires

Status: partly fixed

**Found by:** the swarm (`--promises-only`, seeds 33015168, 33030023, 33138739, 33057046 and 33120291), in the simulator.

**How it showed.** A link was far too narrow for a while, and then wide again. Desks took 1.2 to 1.9 s to catch up, where a second was left, and lost up to 22,814 messages with notices.

**Causes.** Only time ended what a desk believed of its path. For a quarter of the window it called itself congested, so its small debts held back its own backlog. That then grew by a fifth each step, from a limit that was no longer there.
A desk that had started on a strained bus also took 2% of loss by chance for a full queue, for a whole second.

**Fix.** A path is *empty* once no packet at all has waited 0.4 ms for four steps. On a link that is nearly full, some wait for each other. An empty path is not congested, loses its limit, and its lease grows by half each step.
A new desk stops doubting its least delay once it has seen 6 ms more than that, since the least was then no full queue.

**Tried.** Judging by each step's quickest packet did as well, but that is often prompt on a narrow link too.

**Test.** `a_backlog_is_paid_quickly_once_its_path_is_empty` and `a_backlog_is_paid_quickly_on_an_empty_path_at_a_desk_that_started_on_a_strained_bus` in `lineside-sim/tests/swarm.rs`.

**Result.** Simulated, the five workloads fail 1, 0, 1, 3 and 3 draws of 40. Before, they failed 10, 8, 10, 4 and 2 of 10. On 26 workloads that were found afterwards, three draws each, failures fell from 40 to 11. Some of those helped to choose the number of steps.
What is left is mostly large messages through loss: `a_backlog_of_large_messages_is_always_paid_in_time_through_loss_once_uplinks_are_wide_again` is expected to fail. Seed 33157175 (90% loss at the publishers for a window) has [a file of its own](a-lease-climbs-too-slowly-for-a-short-window.md).

**Tried later.** Those large messages now fail 17 draws of 100. Their shadows go at the speed of the slowest member, whose lease grows no further than twice the few packets that reach it.
At the median's speed 1 fails, but that floods slower links. If only members that have seen no queue for 300 ms are taken along at the median, 3 fail, but [a site behind a short queue](a-site-lags-after-its-publishers-are-cut-off.md) lost 60,000 messages in 32 draws where it loses 25,000.
Growth by half on narrow paths too left 8, and no right of way left 11. None was kept: each takes from desks with no fault what it gives to desks with one.

**Cost.** A quiet feed's narrow path also looks empty, so a backlog there overshoots by half and not a fifth before it is cut. A path with over 0.4 ms of jitter never looks empty, and gains nothing. None of this was measured on real links.
