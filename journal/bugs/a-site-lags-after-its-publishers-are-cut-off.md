# A site behind a short queue loses messages after its publishers were cut off

Status: open

**Found by:** the swarm (`--narrow`, seed 1026), in the simulator.

**How it shows.** Three publishers are cut off for 2 s, with a window of 3 s. Seventeen desks, which had no fault of their own, share an uplink that is 0.36 full, with a queue of 4 KiB and 2% loss.
They take over 3 s to catch up, where 1.1 s is possible, and lose from 1,300 to 13,000 messages in 9 draws of 10, with notices.

**Cause.** Not established. In the timeline, shared catch-up climbs to 2,900 packets a second as desks beside the publishers are served, and the uplink drops about as many.
It then falls to between 100 and 300 for two seconds, with few drops, while the site's backlog expires.

**Tried.** Nothing yet.

**Test.** `a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers` is expected to fail.
