# A desk does not catch up while its publisher keeps its own link full

Status: open

**How it shows.** Real, one desk: a publisher in a tight loop fills its link of 100 Mbit/s for 16 s. A desk that is cut off for 0.3 s fetches about 400 messages a second, and loses 9,156 of 717,305, with notices.
At 1% loss a desk lost nothing, and was up to 5.3 s late. With `max_rate` at 0.9 of the link, a desk fetched 2,650 a second, and got over the same cut in 5.3 s. One run each, the last before the final rule for trains.

**Cause.** Two, told apart by the run with `max_rate`. Lanes that are never idle give a backlog one packet in sixteen (`publisher/scheduler.rs`). And, by reading, the desk takes the publisher's full queue for congestion, and asks for still less.

**Fix.** None. A publisher that is [held back](../back-pressure.md) could give catch-up a larger share, or leave a part of its link idle. Either slows the feed. `max_rate` or `--rate` below the link helps.

**Test.** The two expected failures in `own_link.rs` among the scenarios.

**Read by someone else.** A larger share for catch-up would let one desk slow `publish`, against promise 4. So the cure is a part of the link that is left idle whether or not anybody asks.
Catch-up is now outside `max_rate`, so the run with that is out of date.

**With [flights](../own-queue.md),** real, at 20 Mbit/s, one run each: a cut of 0.3 s lost nothing, as it did without them at that speed, and one of 1.5 s lost 8,252 of 130,000.
A desk without multicast, and with no fault, loses over 40% of such a file, with flights or without, and `pub` gives 0.

**Tried, and taken out.** Copies were sent before more data whenever no desk had multicast. It changed nothing, since that desk gets no copies: it must first show by fetching that its path has room,
and it fetched at 2% of the feed. To slow the feed until it has fetched would be to wait for a desk.
