# Others' backlogs and copies hold back a feed that fits its link

Status: fixed

**Found by:** an outside test of [an earlier fix](a-full-publisher-starves-what-it-owes.md), whose regression it is.

**How it showed.** A feed took 70% of its publisher's link. Four desks came back from a cut of 6 s, and a healthy one fell 1.6 s behind. Three desks with `peers` put one with multicast 2.6 s behind.

**Cause.** Busy lanes got half of the packets beside an old backlog, and three in seven beside copies. That suits a file, which waits for its link anyway.
But any full link made the lanes count as busy, and a feed that needed more than its share then stayed so.

**Fix.** Lanes are *late* when their oldest packet has waited for 40 ms, or 1 MiB waits. They then go first: fetches get one packet in sixteen, and copies of lanes wait (see below), or are dropped and not repaired.
Only lanes that stay late for a quarter of a window are outrunning the link, and share it as before. A backlog's age no longer counts.

| `desks-back-from-a-cut-…`, one real run each | Before | After |
|---|---|---|
| The healthy desk's worst delay | 1,421 ms | 80 ms |
| Lost at each desk that was cut off, of 19,000 missed | 6,700 | 13,600 |

**Tests.** `desks_that_return_from_a_long_cut_do_not_hold_back_…` and `copies_that_do_not_fit_a_publishers_link_…`. `…loses_nothing_of_a_file_beside_one_that_has_it` guards the earlier fix.

**Cost.** Desks whose backlog does not fit beside the feed lose more of it. Beside a desk with multicast, one without may have to fetch the first 2.5 s of a file that fills the link, and stays seconds behind until that ends.
A feed of over 15/16 of its link counts as a file. So did one that took over a quarter of a window to make up for a pause, which is [mended](a-feed-that-falls-behind-stays-behind.md).

**Wrong guesses.** Repairs of the dropped copies took a quarter of the link, and made the feed pass for a file. Copies were first rationed like fetches. Heartbeats then waited 7 s behind them, so their desk did not know what it lacked, and lost it.

## A feed in batches lost its copies

An outside test of the fix found a regression, `a-feed-in-ticks-starves-a-desk-with-peers`. One batch a second took 40% of the link, and a desk with `peers` fell 10 s behind and lost messages.

**Cause.** Each batch made the lanes late, so its copies were dropped, though the link would soon have been idle. Fetches did not make that up.

**Fix.** If the publisher was idle within the last quarter of a window, copies wait for late lanes, and one goes for every three of the lanes' packets. Only after that are they dropped.
In one real run the desk was 853 ms behind at worst. `a_feed_in_batches_does_not_starve_…` failed before, at 2.8 s.

**Cost and limits.** Copies that do not fit take up to a quarter of the link for that time. At most 2,048 copies wait, so a batch of over about 3,000 packets still loses some, as does one that keeps the link full for over a quarter of a window. Neither was measured.

**Wrong guess.** An eighth of a window was too short for a batch every 2 s.
