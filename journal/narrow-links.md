> Superseded by [one recovery design](one-recovery.md): each desk now tells a queue from a long path by whether cutting its lease helps.

# Telling a queue from a long path, and getting a crowd through a narrow one

**The problem.** The audit found that 20 desks lost messages when their path became 80 ms longer. [The jam](jam.md) took that for a queue, and held
its ration at a quarter of the feed for good. We had patched one delay and left the others. So this time we first drew the whole map, on the fake clock: 24 desks,
a rewind or a cut of 3 s, seven delays from 8 to 400 ms, and six shapes of step, ramp and swing. **Desks lost messages in 57 cases of 168.** With the jam switched off,
9 still did, so there was more than one bug.

On 8a9975e none of those loses anything, with 24 desks or with 80. In 3 of the 336, desks are still late after 15 s. One case of each kind is
in `lineside-proto/tests/scenarios/crowds.rs`. All other figures here are simulated.

| Seeds 101 to 120 | a3a6885 | b2d166b | 8a9975e |
|---|---|---|---|
| `deep-queue.toml`: runs that collapse | 17 | 0 | **0**, and current after 4.1 to 7.0 s |
| 160 desks behind a publisher's link with 1.3 times the room, and a window of 3 s¹: runs that lose messages | 7 | 0 | **4** |
| `narrow-site.toml`: runs that lose messages² | 20 | 8 | **5**, of which 4 do so with no cut at all |
| The same at 30 Mbit/s | 18 | 0, but 6 are late for 9 s or more | 0. One stays late, and the rest are current within 1 s |
| The same at 40 Mbit/s | 1 | 0 | 0, and current within 0.4 s, where a3a6885 took 1.4 to 6.1 |

¹ The scene of `a_long_queue_on_a_narrow_link_loses_nobody_anything`. ² More than the few hundred that are on their way when a run ends.

## What was wrong

| | Now |
|---|---|
| A delay was measured from the quickest heartbeat ever | One that has stayed the same for 1.5 s is the path's length (`subscriber/baseline.rs`) |
| A delay that swings can hold the ration down for ever | If the ration has been meagre and a desk is not gaining, only loss counts (`publisher/slack.rs`) |
| No fetch waited longer than 250 ms, so on a longer path none was ever seen to be answered | It waits as long as the last answer took |
| The convoy took a packet for lost after 30 ms, and sent it again into the same queue. Most of what such a link carried was copies | It allows for the path. Behind 120 ms, one desk got 1 copy where it had got 1,541 |
| The ration began a millisecond after the crowd had asked. That was time enough to fill a queue of 300 ms | It begins with the sixteenth request |
| A desk reported the delay of whichever publisher it had heard last, so a prompt one hid a full one | Each is told its own |
| A desk that asked seldom was let off the ration with its first easy word, just as the queue drained | It must stay easy while others are strained |
| What keeps a held convoy from seeming silent goes to its group, which a desk may not hear | After 200 ms the desk begs for one record of its own |

## When to stop believing in a queue

Every rule that rescues desks behind a false queue harms desks behind a real one. These were run against links with 1.0 to 1.3 times the room.

| Rule | Result |
|---|---|
| Ignore delay once a backlog is half a window old | 6 runs of 10 lost messages, against none without it |
| Let a desk off the ration when it is not gaining, or all of them | Millions of pairs lost |
| Let off up to four, and ignore delay if there are more (72b306b, removed in 859fe27) | Those four were enough to fill the link |
| Ignore delay only if the ration has also averaged under 1.3 times the feed | All but harmless down to the narrowest link, where 2 runs of 8 collapsed |
| **The same, and think again if the queue then overflows** | None of those 8 lost anything |

With a window of 3 s on that narrowest link, it is still worse than never ignoring delay, in 3 runs of 8.

We also took the least delay of the last two seconds as the path's length, which is simpler. A queue of over a second takes longer than that to drain, and vanished from view.
And we let a report count for as long as its delay, since a desk behind a queue reports seldom. Stale reports then held the ration down, and it did worse.

## On the lanes, or off them

`narrow-site` has 19 Mbit/s of live traffic on a link of 25, for a feed of 8. If all its desks stay on the lanes, only the hole is sent again. If all leave, the link carries
the convoy alone. But a cut of 0.3 s is near the threshold, so some did each. The link then needs 27, and **nobody ever catches up.**

| | |
|---|---|
| All stay, while their holes shrink (0e64fae, removed in ac18672) | Much the best after a short cut: about 1 s. But it lost messages in 11 runs of 42 over seven scenes, where no rule lost in 16 |
| All leave: in a jam, a quarter of the usual backlog is enough (ac18672) | Lost in 2 of the 42. It is slow, since desks that finish early bring the lanes back |
| The same, and none returns until the jam is over | Worse nearly everywhere |
| **Stay with a hole of up to 1.4 s while it is mending, and otherwise all leave** (8a9975e) | Better on `narrow-site`, and worse on two other narrow links |
| The same, with a hole of any size (cd023e9, removed in 6483f8f) | See below |

**We chose wrongly at first.** On our own few scenes the second looked best, and we kept it. The audit then drew 400 scenes at random, and found that it had only moved the threshold.
Now a cut of 0.1 s split the desks, on links that used to cope. So we ran every design on those scenes:

| Of 400 | Lose messages | Of those, would not with no rule | Lose some at desks with no fault |
|---|---|---|---|
| No rule | 73 | | 21 |
| All stay | 73 | 11 | 25 |
| All leave | 65 | 6 | 20 |
| **Stay up to 1.4 s, and otherwise leave** | **61** | 3 | **17** |

The next audit found the same collapse at a cut of just 1.4 s, in 8 runs of 12 on a link with 1.5 times the room, where a3a6885 had none. At 1.3 and 1.5 s it found none. So we took the bound away, and over 600
scenes 80 lost where 81 had. But a backlog that must shrink by a fifth each second is bounded too: cuts of 2.5 to 4 s now lost in 10 runs of 36, against 1. We put the bound back, since its
band is the narrowest. **Each rule has moved the band, and none has removed it.** The rule is only for desks whose hold could take 10 s of their traffic,
so a control centre's full desks decide as before.

That is a gain and not a cure. Each desk decides alone, and what is needed is that all behind one link decide alike.
The rule has since been replaced: see [thrift](thrift.md).

## A link that parity fills

A rack that changed its topics behind a 1 Gbit/s uplink collapsed, and we had blamed the change. The link was full before it: data took 640 Mbit/s, and parity the rest. Loss calls for
more parity, so this does not cure itself. With parity switched off the link held until the change, and then still fell behind, so we left parity alone. **Size a link for data and parity together.**
The checker's `Unsettled` there were messages that a late desk unsubscribed from, in all that we looked at. The same link with a cut in place of the change gave none.
