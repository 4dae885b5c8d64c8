# Simulated worlds with retired topics and slow readers fail

Status: open

**Found by:** the swarm. 16 of 17,896 worlds of `swarm --retiring --promises-only` failed. Seeds below are counted from 4 x 10^15.

| How it showed | Seeds | Cause | Fix | Test |
|---|---|---|---|---|
| A silent gap before an open notice | 1507, 2334, 6814 | `unsubscribe` withdrew young messages, and left the notice that followed them | Only the messages that end a topic's waiting events are withdrawn | `unsubscribing_leaves_no_gap_before_a_notice_that_waits` |
| A desk that was behind at `unsubscribe` got a name's messages only up to its next retirement | 1724, 2230, 8955 | A topic that is behind runs as far as the call. The next topic of its name was taken up only if it was 250 ms older than the call | It runs as far as the call too | `a_desk_that_is_behind_when_it_unsubscribes_gets_each_topic_of_a_name_as_far_as_the_call` |
| Healthy desks fell behind at 5% loss, and lost that backlog in a crash | 6302 | Only 32 KiB of messages could wait for their topics' names. A feed of 2 MB/s that kept declaring topics was mostly fetched | Up to 4 MiB wait for each epoch, and all but those 32 KiB within a 32nd of `held_bytes`. Charging all of it, up to half, crowded a hold of 64 KiB (532983) | `a_burst_that_comes_before_its_topics_name_needs_no_fetch` |
| Young messages were named `TooOld` under heavy loss | 132954, 162149, 172774, 177696 | Pieces of a message that had been given up were dropped with their stamps, so the next hole seemed as old as the last | Their stamps count | `a_young_hole_is_not_given_up_because_an_incomplete_message_before_it_was` |

**Five were the checker's mistakes.**

- A name's last known topic had its `Retired`, and the publisher died before the next one's name came (5284, 5716, 13739). The notice for `>` names such messages, but the checker took it only for an epoch that the desk never met. It now takes it too for what follows a `Retired` that came in its right place, if the epoch had ended and the notice is on time. Without the first condition, runs ended early after a mere cut (121808). The messages still count as lost.
- A topic's own warning ended and began again while `>` was behind (8735). The checker then dated both from the warning for `>`, and called the time before that current.
- A paused publisher sent its overdue messages within 250 ms of a desk's `unsubscribe`, so they were not owed (109027, 128182). The checker excused that only if the desk never subscribed again.
- It also went on awaiting such a message if nothing followed it (552849).
- At a notice for `>`, it awaited the message after each subscription's last `Retired`, though a later subscription had had it or had begun after it (1004141, and 11 more of 64,000). Only a stream's latest subscription now counts there. What lies between two is judged as before.

**Cost.** That memory, while names are lacking. The queue keeps 16 bytes for each waiting event, where it kept them for each topic and millisecond.

**What is left.** Of about 52,000 fresh worlds from 500000 on, at 279aa64e, none panicked and 13 failed. Two of those have since been mended (515528, 532983). The rest were not traced to the end:

| How it shows | Seeds | Expected failure |
|---|---|---|
| Healthy desks lose messages. The two that were looked at have a hold of 64 KiB and a `max_age` | 504927, 519367, 524431 | `healthy_desks_with_a_tiny_hold_and_a_max_age_lose_nothing_of_a_tick` |
| Messages that could have been saved are lost after a fault | 501207, 525188, 539943, 552341, and earlier 3153, 107764, 115464, 159093 | `desks_catch_up_within_the_window_after_a_spell_of_heavy_loss` |

Ten worlds with savable losses were followed at one desk each. The causes lie in recovery, and none was mended here:

| What the trace showed | Seeds |
|---|---|
| Loss still counts as heavy for up to 2 s after it has ended, since few packets come at the speed that it leaves | 107764, 552341, 1019221, 1019595 |
| A crowd takes heavy loss for a policer. Its gain then goes by the packets that come, so the speed stays at 0.1 for a second with no loss (the cause is by reading) | 1036283 |
| Requests are still spaced by 0.4 to 0.5 s for over a second after the way back has healed. In the first, a desk so falls seconds behind the publisher's names | 159093, 1031079, 1042969 |
| The speed gains about as fast as the rate of a feed that has stopped fades | 525188 |
