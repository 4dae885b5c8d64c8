# A desk that is finding a tunnel calls a healthy publisher silent

Status: fixed

**How it showed.** In 1 of 2,700 random worlds on the fake clock, a desk rewound through a tunnel, and was told `Silent` and at once `Back`.

**Cause.** Fetches that bring nothing for 350 ms count as silence, and finding a small MTU takes about as long.

**Fix.** While it is being found, a filler counts as an answer. It does not end a silence that has been told.

**Test.** `a_desk_that_rewinds_through_a_tunnel_does_not_call_its_publisher_silent`, in `scenarios/chaos.rs`, which is that world.

**Attacked by someone else:** With only fillers answered, `Silent` and the loss notice still came. Of 150 rewinds through a tunnel, 3 were still called silent, all at 10% loss with a round trip of 80 ms or more, which is [mended](long-lossy-path-called-silent.md).
