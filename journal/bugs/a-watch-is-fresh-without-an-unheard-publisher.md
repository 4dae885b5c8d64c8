# A watch is fresh without a publisher that it has not heard

Status: fixed

**Found by** reading. All three cases were reproduced on the fake clock only.

| How it showed | Test, which fails without the fix |
|---|---|
| After a cut, a primary's old value was live while a new standby's first heartbeats were lost | `after_a_cut_an_old_value_is_not_live_while_…` |
| A running watch stayed fresh without a new publisher that it could not hear, if the heartbeats that first named that were lost | `a_running_watch_is_not_fresh_without_a_new_publisher_…` |

**Cause.** A witness names the others one at a time, while its count of them, which is in every heartbeat, was used only in a desk's first ten seconds.

**Fix.** The count is compared whenever it comes. A shortfall keeps a watch that names nobody from being fresh for ten seconds, and prolongs the doubt after a cut by up to one.
Lives that have lately ended count as known, or every restart would raise a doubt.

**A desk that starts while cut off** was complete, fresh and empty after 0.4 s. It gets no datagram, just as on an empty bus. So a watch that names nobody is now not fresh until some publisher has been heard: `a_new_watch_that_is_cut_off_is_not_complete_and_fresh`.
It is still complete, with a `Synced` that names nobody, and its lag does not grow, so `watch` still gives 0 on an empty bus.

A first form of this was taken out, since `a_watch_that_expects_nobody_is_not_fresh_or_newly_synced_…` began by demanding that an empty bus be fresh. No promise asks for that.
On [a second reader's advice](../changed-tests-after-9a082615.md), that test now demands freshness just where a publisher is known.

**Cost.** A screen that goes by `is_fresh` is grey until the first publisher starts.
