# A watch is fresh without a publisher that it has not heard

Status: partly fixed

**Found by** reading. All three cases were reproduced on the fake clock only.

| How it showed | Test, which fails without the fix |
|---|---|
| After a cut, a primary's old value was live while a new standby's first heartbeats were lost | `after_a_cut_an_old_value_is_not_live_while_…` |
| A running watch stayed fresh without a new publisher that it could not hear, if the heartbeats that first named that were lost | `a_running_watch_is_not_fresh_without_a_new_publisher_…` |

**Cause.** A witness names the others one at a time, while its count of them, which is in every heartbeat, was used only in a desk's first ten seconds.

**Fix.** The count is compared whenever it comes. A shortfall keeps a watch that names nobody from being fresh for ten seconds, and prolongs the doubt after a cut by up to one.
Lives that have lately ended count as known, or every restart would raise a doubt.

**Still open.** A desk that starts while cut off is complete, fresh and empty after 0.4 s, with a `Synced` that names nobody: `a_new_watch_that_is_cut_off_is_not_complete_and_fresh` is expected to fail.
It passed when such a watch was not fresh until some publisher had been heard. But then `a_watch_that_expects_nobody_is_not_fresh_or_newly_synced_…` failed, which has a watch on an empty bus complete and fresh after 0.5 s, as in the last release.
Neither desk gets any datagram, so no rule meets both tests. That was taken out again.
It is not impossible, since no promise makes an empty bus fresh. Someone who did not write the fix would accept that test demanding freshness only where a publisher is known.
Check first that `watch` and `record` still give 0 on an empty bus: they go by the watch's lag, which the trial let grow.

**Cost.** None is known.
