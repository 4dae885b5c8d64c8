# After a cut, a watch is complete and fresh without a publisher that began in it

Status: fixed

**Found by:** a review. It was then shown under a fake clock.

**How it showed.** A publisher of state began while a desk was cut off, and crashed 350 ms before the cut ended. A watch that expects nobody was complete and fresh without it from 44 ms after the cut, until another publisher had told of that end.
If the desk knew only publishers with no state, such a watch was fresh throughout the cut.

**Cause.** The first heartbeat of the known publishers was taken to show that there were no others. But a living one may be heard a heartbeat later. A witness names a dead one for 300 ms, counts its end only after a second, and is asked half a second after that.

**Fix.** When a publisher's host is unheard for 400 ms, or for 200 ms while at most one other is heard, such a watch lags from the start of that hush. It does so until 1.25 s after its end, and until the ends have been read (`subscriber/presence/hush.rs`).
Heartbeats that waited in the socket make no hush. Nor does the time before a life began, as when the only publisher restarts. A hush that lasts counts for a window.

**Test.** `a_watch_is_not_complete_and_fresh_after_a_cut_without_a_publisher_that_began_meanwhile` and `a_watch_is_not_fresh_early_in_a_cut_though_no_publisher_that_it_knows_keeps_state` in `scenes/liveness.rs`.

**Cost.** `status` of such a watch is not fresh for 1.3 s longer after a cut, an overflow, or a pause of any publisher, which looks the same. It is not fresh for a window after the crash of one with no state either, unless that is replaced or its host is heard. A desk with `peers` that seldom polls finds each restart late, which also counts: with one every 3.5 s it was never fresh. Its streams, its keys and watches that list their publishers are as before.

**Attacked by someone else:** On real processes it held in 4 runs of 4, but not with a publisher on the desk's own host, whose heartbeats hide the cut (3 of 4). Where six short jobs start together every 5 s, one cut of 0.4 s kept a watch from being fresh for 27 s or more (3 of 3), since jobs leave before their ends are read.

**Then.** Three finds of that attack were mended.
- A publisher on the desk's side of the cut hid it. The first fix asked that nobody was heard.
- **The fix caused this one.** Jobs that left before they could be asked about ends kept a watch not fresh, and `sub` giving 3, for as long as they came and went. Now only ends count that a witness of the hush had within 1.25 s of it: `short_jobs_that_come_and_go_do_not_keep_a_desk_lagging_after_a_cut`.
- If a witness was replaced before it was asked, the watch was complete and fresh for a window. What such a one had counted is now told 1.25 s after it was last heard: `a_watch_waits_for_a_life_whose_witness_counted_its_end_and_crashed_before_it_was_asked`.

**Attacked by someone else:** On real processes the three cases passed, twice each. But a publisher of other topics, on another host, that paused for 0.5 s in each 1.5 s kept an open watch from ever being fresh (2 runs of 2). One that was killed every 8 s did nearly the same, which it had not before. [That is open](a-sick-feed-greys-open-watches.md).
