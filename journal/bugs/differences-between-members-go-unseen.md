# Differences between members go unseen

Status: fixed

**Found by:** an outside test of members and keyed state, and a later one of the core.

**How it showed.** A disputed value stayed live for good: on 136 of 200 topics that differed at once, after a cut of a second, on a topic with 100,000 changes a second, and where the later member skipped a number. One number on two topics brought no `Disagreement`.

**Cause.** Caps of 64 alarms dropped the only word that a watcher got. A member that had agreed was never asked again. The checksums that an answer needs were kept for the first 65,536 changes after the question, and not the latest. Only copies that arrived above a topic's start were compared.

**Fix.** Alarms beyond the rate wait, one for each member and topic, and a watcher gets all at once. The merge records how far each member's copies went uncompared, and the watcher asks again. The latest 262,144 checksums are kept, and a later answer leaves the topic disputed. A record's `after` is checked against the event delivered before it.

**Test.** `members/caps.rs` in `lineside-state`, the tests of `audit.rs`, and `an_event_that_one_member_left_out_is_delivered_or_disputed`.

**Cost.** A lossy desk asks for up to 64 KiB of snapshots a second for each feed and member, by the rule and not by measurement. A feed's digests take 512 KiB, where they took 384.
