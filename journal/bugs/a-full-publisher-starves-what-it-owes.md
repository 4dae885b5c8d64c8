# A publisher whose link or core is full lets what it owes expire

Status: partly fixed

**Found by:** outside tests of the core, on real processes, and a run of 181 starved desks.

| How it showed | Cause | Fix |
|---|---|---|
| A desk lost messages after a cut of 2 s | Busy lanes left backlogs one packet in sixteen, however near they were to expiring | One that is half a window old gets every other packet |
| A desk without multicast lost most of a file, with no fault | Copies got one packet in eight | They get four for three of the lanes', and go first if nobody hears the lanes |
| 107,657 fetches drew no replay | Idle lanes always yielded to welcomes first, and those never ran out | Everything takes turns once the publisher is never idle |
| A core was full at a quarter of the messages that it could send | Packets were finished after 0.6 ms, only to queue for far longer, with 1.4 messages in each | They go on filling for as long as that queue is, up to 40 ms |

A new message can wait at no risk but a crash, since its window begins when it is sent. So it is the one to give way.

A cut of 5 s beside a full core (simulated, two or three seeds):

| | Lost in a run | Other desks' longest freeze |
|---|---|---|
| Before | 23,000 | 1.4 s |
| Every backlog gets half of the packets | 0 | 3.7 s |
| **Only an old one does, and packets go on filling** | 0 | 0.08 s |

**Tests.** `a_desk_gets_over_a_cut_though_its_publishers_core_is_full`, the last two of `scenarios/own_link.rs`, and `fetches_are_answered_though_replies_never_run_out`.
The fake network's narrow link counted datagrams for each call and not for each flight, so 64,000 passed in a second where 2,000 should. It was corrected with this fix.

**Cost.** On a full link, new messages can slow to half while an old backlog is paid, and to a quarter if everything is asked for at once.

**What is left.** `desk-with-peers-slows-anothers-catch-up` had [a second cause](lanes-that-keep-up-starve-fetches.md).
Beside desks with multicast, a link that stays full for over a window has room for the copies of only one desk without it, and for the fetches of another.

**Two bugs in the fix,** found by an outside test of it. A desk with `peers` that wanted nothing was counted in place of one with multicast, so copies went first and that one fell 7.7 s behind (`copies_do_not_hold_back_a_desk_with_multicast_…`).
The other, that [healthy desks waited for backlogs and copies](backlogs-and-copies-hold-back-a-feed.md), changed who gets which turn.
