# A site behind a short queue loses messages after its publishers were cut off

Status: partly fixed

**Found by:** the swarm (`--narrow`, seed 1026), in the simulator.

**How it shows.** Three publishers are cut off for 2 s, with a window of 3 s. Seventeen desks, which had no fault of their own, share an uplink that is 0.36 full, with a queue of 4 KiB and 2% loss.
They take over 3 s to catch up, where 1.1 s is possible, and lose from 1,300 to 13,000 messages in 9 draws of 10, with notices.

**Causes.** The site was a minority of its crowd. Once its leases dipped, the shadows no longer waited for it, and went up the shared uplink at twenty times the feed. Also, the three feeds' leases were cut together, so one kept three times the speed of another, whose backlog expired.

**Fix.** While three or more members are too slow, the shadows go at their speed, or at 0.7 times the feed. A cut draws each of a desk's congested backlogs towards the speed of all.

**Tests.** `a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers`. Simulated, 26 draws of 72 lose messages, where 34 of 36 did. So `a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers` is still expected to fail.

**Cost.** A crowd with several slow members is current about 0.2 s later.

**Left.** The link has room for about one more feed, 0.7 is needed, and the first 0.35 s go to finding the speed. A member that is set apart for a moment comes back with an older hole, and the sweep goes back for it while the others wait.

**Tried.** Floors of 0.3, 0.5, 0.85 and 1.1 in place of 0.7 did no better.

Cuts alone do not make the feeds equal: in one draw, one was paid at 1.4 times its rate while the others expired. So each congested backlog was held to its feed's rate, while all of a desk's together went slower than 0.9 of theirs.
In 100 fresh draws 19 then lost 58,000 messages, where 41 lose 222,000. Limits of 0.8 or 1.1, or in proportion to the debt, did no better. It was taken out, since it also slowed snapshots, which have no rate, and two tests of those failed.

**Later.** A congested backlog now stops growing while it is paid a tenth more quickly than all of its desk's together, if the desk is on the lanes and it is paid faster than its feed. It then no longer ages. A snapshot is never held back.
In 64 simulated draws, which helped to choose the rule, 10 lose 29,000 messages, where 24 lost 182,000. The passing test now demands 11 draws of 16, and gets 14. It got 8 before. Nobody has attacked this.
In 136 fresh narrow worlds, desks with no fault lose in the same two before and after (`--narrow` 8514 and 8524, not traced), and all desks together lose 4% less.

To hold back slower backlogs too did as well here. But large messages from publishers with narrow uplinks of their own then failed 53 draws of 200, where they failed 29. As it is they fail 34.
