# A desk that can never catch up stays a window behind for good

Status: partly fixed by [a second attempt](../giving-up-a-backlog.md). What follows is the first.

**Found by:** reasoning about narrow links, and then the real scene `tight-small-holds`.

**How it shows.** Simulated: four desks that hold a ninth of a window were cut off for 2 s, behind an uplink with a fifth of a feed to spare. From then on they were a whole window behind, and lost three messages in four, for as long as the feed ran.

**Cause.** With `s` feeds to spare and a hold of `H` seconds, a desk that is `L` behind moves at no more than `s + H / L`. If that is under 1 at the window's edge, it cannot get away, and order forbids it to deliver anything newer before the rest is named.

So no fix keeps promise 3. The real scene is such a case: `s` is about 0.3, and `H / L` about 0.1.

**Tried.** A skip to the present (caf03c3). After an absence and a whole window of losses, a desk took `s` as a cut more than its leases had ever brought meanwhile. If the sum was under 1, it named all that it lacked, with a cause of its own.
Simulated, those desks were then current 4.5 s after the cut in 19 draws of 20, and lost 65,000 messages in a run of 20 s where they had lost 145,000.

It was undone, because a desk cannot know that it could *never* recover. Behind a bad port that was mended 4.5 to 6 s after the cut, it lost up to twice as much as without the skip. One that had never been away skipped too, behind a queue of 300 ms.
The checker had to allow early notices, and could not tell a needless one.

**Test.** `desks_that_could_never_catch_up_are_current_again_some_day`, in the simulator's `strained.rs`.

**Attacked by someone else,** while the skip was in: Real processes, with small holds, in some 15 runs. The skip kept order and named every message, also with changing subscriptions and large messages. Slow applications did not skip, nor did mute desks, nor those behind 1.5 to 2.3 times the room. But desks that were never away, behind a port too slow for their feed with a queue of 300 ms, skipped in three runs of three, and were soon a window behind again.
