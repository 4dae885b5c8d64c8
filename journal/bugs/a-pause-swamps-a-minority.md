# After one pause of a publisher, healthy desks lose messages

Status: partly fixed

**Found by:** a tester of the promises, on real processes (`long-pause-busy`), and the swarm (`narrow` 1027).

**How it showed.** After a pause of 8 s, desks with cores 55% busy lost 43 to 142 messages and stalled for 12 s. Simulated, the backlog went out at twenty times the feed, and desks behind a narrow link lost 26,000.

**Cause.** The throttle's speed rose by 1.7 at each heartbeat, however quickly those came, and fell by only 0.8. It forgot what had strained the desks, and heeded only the median.

**Fix.** It rises by 1.2 in 50 ms, is halved by the first strain, and then hardly passes that speed. A quorum can slow it, unless that was strained before the stop.
While most desks are strained it may go below the feed's own rate, for twice the stop's length at most, because their holes are older than what waits.

**Test.** `the_backlog_of_one_pause_does_not_overflow_a_minoritys_link`.

**Result.** In two real runs of that scene nothing is lost, but messages are up to 7 s late. Simulated, on 120 fresh worlds with a pause and, in half, fits: desks with no fault lost messages in 47 before, and do in 9 now. They are over 250 ms late afterwards in 44, where it was 21.

**Cost.** A paused publisher is current later: it takes half a second to reach ten times its rate, and after strain it may stay near 1.15 times. Two strained desks can thus keep the rest late for several times the pause.

**Attacked by someone else:** Real processes, twice each. After pauses of 8 and 6 s busy desks lost nothing, but were up to 3.7 and 2.5 s late. After one of 2 s in `pub-faults`, which had passed before, all desks were up to 761 ms late in one run of three; the cause was not traced ([runs](../outside-runs.md)).

**Looked for.** In 42 simulated worlds with wide links, a pause of up to 3.5 s and cuts beside it, every desk was current within 0.7 s of its end. So the lateness in `pub-faults` is still not traced, and the throttle was not changed.

**What no bus could avoid.** Desks that can take *k* times the feed need the pause's length over *k* - 1 to be current. In `long-pause-busy` *k* is about 1.5, so a pause of 8 s needs 16.

**What one could.** The backlog goes to all on the lanes, at the pace of the slowest quorum. Simulated, after a pause of 2 s six wide desks are current in 0.6 s by themselves, and in 5.4 s beside two whose ports have 1.7 times the room.
`wide_desks_are_soon_current_after_a_pause_though_two_others_are_narrow` is expected to fail. To heed only the median is what lost those two their messages, and loss outranks delay.
A publisher that crashes before it has sent its backlog takes the rest with it, with notices: 11,600 messages in one real run of `twins`.

**Traced** in one real run of `churn-faults`, on wide links. A quorum of desks with faults of their own said that they were strained 16 ms after the pause, when 123 messages had gone. The throttle took that for the paths' limit, and rose by 1% a beat from 1.15.
Strain that early could be ignored, as it is when it is there before the first beat. That was not tried: healthy desks behind a narrow link can be strained then too, and would lose messages.

**Checked by someone else, after back-pressure.** It is a trade and not an impossibility, so the test rightly stays.
