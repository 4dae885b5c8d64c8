# A watch that begins while a closed publisher lingers waits for good, or counts a loss

Status: fixed

**Found by** an outside test of the tools, with `a-recording-begun-after-a-publisher-closed-never-completes` and `a-watch-begun-after-an-upgrade-counts-a-loss`. Both came with [the fix that gives a lingering life its turn](a-new-watch-leaves-out-a-publisher.md).

| How it showed | Cause | Fix |
|---|---|---|
| `put` was stopped and run again under its default name. A `watch` or `record` that began while the first lingered was never complete | It waited for a name that has a process's id in it | A publisher that closed before every watch of it began is forgotten a window after it has gone, unless a watch expects it |
| A `watch` that began just before a replaced publisher stopped lingering gave 3, though it missed nothing | The old life left during its turn, which counted as a loss | The end of a life that closed before every watch of the stream began is no loss |

**Cost.** Such a watch is still incomplete for up to two windows, so a `get` during the linger fails. If the successor comes more than a window after the old process has gone, the watch is complete without it meanwhile, as a new one would be. Members of a feed are not forgotten in this way.

**Weighed.** To stop waiting once another name keeps the same topics is quicker, but two publishers may share a topic with different keys, and `get` would then leave out the one that is being upgraded. To give a replaced life no turn would change the order of lives for every subscriber.

**Tests.** `a_watch_begun_after_a_close_stops_waiting_a_window_after_the_publisher_has_gone` and `a_watch_begun_as_a_replaced_publisher_stops_lingering_counts_no_loss` in lineside-state.
