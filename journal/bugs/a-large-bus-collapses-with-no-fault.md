# A large bus falls behind for good, on a network that could carry it

Status: partly fixed

**How it showed.** Simulated at full size, `cheap-network` and most large worlds fell behind with no fault at all. Small copies are in `workloads/strained/`.

**Causes, and the fix for each.**

| Cause | Fix |
|---|---|
| A stream went on a trunk and on a branch, so a link that was 0.6 full was offered 1.4 to 2.2 | Trunks are gone. Each stream is on one lane |
| Block time followed the median desk, so one rack was never rescued | It follows a quorum of two, if they are one in a hundred, who tell all their feeds, and remembers where strain came back |
| Strain merged lanes, which brought ports three times what they wanted | Only a bus that fits any port merges them |
| Desks left the lanes because the link was full, and threw away what they held | They leave only for a backlog of over half the hold, and keep it |
| Shadows were outside the budget of groups, and flooded | Lanes take seven eighths, and shadows are merged into the rest |
| The decoder's ring was too short for long blocks, so each loss was resent to everyone | It grows ahead of need, to 64 MiB |

**Tests.** `lineside-sim/tests/strained.rs`, `it_takes_two_desks_to_raise_the_block_time` and `a_full_desk_keeps_two_of_the_longest_blocks`.

**Result.** Simulated at full size, one run each. In 2 s of `cheap-network` no backlog grew, and the longest freeze was 49 ms, but its fullest uplink had just begun to overflow as blocks shortened. In the first 2 s of large world 503, the backlog of the start
fell from 5.7 to 0.4 million messages, and healthy desks froze for up to 1.7 s. Both runs are shorter than the window, so neither shows that nothing is lost. No fault has been run to its end at full size. [Later runs](../full-size-runs.md) are listed apart: worlds 503, 515 and 6025838000007 still fail or are late.
World 503 holds until its first fault. Then the holds of its paused desks overflow, and the uplink has no room to send them the feed again.

**Cost.** Without trunks a desk gets more and smaller packets. `peak`, simulated at full size for 2.4 s, begins with blocks of 16 ms, and has 1.4 ms from 1.9 s. Over its last 1.2 s p99.9 is 4.5 ms, where the steady figure was 1.17.
A desk takes 0.40 of a core, and a publisher sends 1.56 bytes for each byte. A quorum of strained desks can put a whole bus on blocks of 16 to 64 ms for seconds: when one rack's link stalls, desks on other links
freeze for up to 160 ms, where a test allowed 50 (`desks_on_other_links_hardly_notice_that_stall`, expected to fail). A first step of 8 ms kept that limit in an early trial, but made healthy desks behind a narrow link wait 294 ms.

**Attacked by someone else:** Four small copies (`minority`, `merging`, `flooding`, `leaving`), each in 19 fresh draws, half with other rates, audiences or buffers, lost nothing (simulated). But `leaving` [froze desks for up to 1.8 s](a-crowd-stays-late-after-its-cut.md). Nothing was run at full size.
