# A site behind a short queue loses messages after its publishers were cut off

Status: partly fixed

**Found by:** the swarm (`--narrow`, seed 1026), in the simulator.

**How it shows.** Three publishers are cut off for 2 s, with a window of 3 s. Seventeen desks, which had no fault of their own, share an uplink that is 0.36 full, with a queue of 4 KiB and 2% loss.
They take over 3 s to catch up, where 1.1 s is possible, and lose from 1,300 to 13,000 messages in 9 draws of 10, with notices.

**Causes.** The site was a minority of its crowd. Once its leases dipped, the shadows no longer waited for it, and went up the shared uplink at twenty times the feed. Also, the three feeds' leases were cut together, so one kept three times the speed of another, whose backlog expired.

**Fix.** While three or more members are too slow, the shadows go at their speed, or at 0.7 times the feed. A cut draws each of a desk's congested backlogs towards the speed of all.

**Tests.** `a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers`. Simulated, 26 draws of 72 lose messages, where 34 of 36 did. So `a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers` is still expected to fail.

**Later.** Cuts alone did not make the feeds equal: one was paid at 1.4 times its rate while the others expired. Now, while a desk's congested backlogs together go slower than 0.9 of their feeds, none beside the lanes goes faster than its own.
In 100 fresh draws 19 lose 58,000 messages, where 41 lost 222,000 (`no_feed_of_that_site_takes_the_room_that_the_others_need`). A feed on another congested link may be held to its own rate needlessly. Not yet attacked by someone else.

**Cost.** A crowd with several slow members is current about 0.2 s later.

**Left.** The link has room for about one more feed, 0.7 is needed, and the first 0.35 s go to finding the speed. A member that is set apart for a moment comes back with an older hole, and the sweep goes back for it while the others wait.

**Tried.** Floors of 0.3, 0.5, 0.85 and 1.1 in place of 0.7 did no better. Nor did limits of 0.8 or 1.1 on the quickest feed, or one in proportion to its debt.
