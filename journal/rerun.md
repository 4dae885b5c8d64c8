> Superseded by [one recovery design](one-recovery.md): lanes never go back, and a crowd of any size catches up on shadows.

# When everybody is behind, the lanes go back

**The problem.** Cut all publishers off from all desks for a second, as a restart of the core switch would. Every desk leaves every
lane, and nothing brings them back. Unicast would take 75 million packets a second where the publishers have 9. Forty convoys together
bring each desk the whole bus, 545,000 packets a second just to stand still. With only a quarter of the desks, the backlog shrank by 7%
in 1.6 s. None of the five standard workloads has this fault. We found it by asking what the collapses that we had mended had in common.

## Options

| | |
|---|---|
| Stay on the lanes and hold everything | 100 MB a desk for each second. |
| More catch-up groups, by audience | The groups are all in use as lanes. |
| Resend on the lanes beside the live traffic | Every desk takes the feed nearly three times over, healthy ones too. |
| **Stop the lanes, go back, and run at 1.9 times the rate** | Chosen (32e27c7). Desks get only what they want, in order, with parity, and hold nothing. |

Only the last was built. The others fail on arithmetic.

A rerun would freeze a desk that had missed nothing, so such a desk leaves the lanes and pulls until they are current again. That is
affordable only if there are few, which gives the rule: fifteen sixteenths of the audience must be behind, by weight of what they want.
It is also a last resort. A convoy mends a cut of *one* publisher for 3 s in 0.8 s, so fetching gets 0.3 s to get going, and is left alone while it gains. At first it was judged over the whole 0.3 s, and on a
narrow path a rerun then cut in just as the convoy took off: a freeze of 2.4 s, where the convoy alone gave 0.1.

The promises are not involved. A desk that follows a rerun only puts off *asking* for what lies beyond the lanes' position. To check that, we
made reruns absurdly eager for a while (one desk enough, after 10 ms) and ran 60,000 swarm seeds, of which about one in six had one. One failed: a desk with a
hold and a socket of 64 KiB was half a second late, and dropped a topic meanwhile. It passes with the real rule.

Simulated at full size, after a cut of 0.6 s, one run each:

| | Result |
|---|---|
| At 2.2 times the rate | The busiest desks run out of core, and fall behind again. |
| At 1.9 times | All current 1.7 s after the cut, nothing lost. A desk takes 0.74 of a core meanwhile. |

Two mistakes showed in the timeline. Desks that wanted nothing of a publisher counted as current and pulled, sending 2 million empty
fetches a second. And since desks in trouble do not count towards parity, a rerun had none.

The audit's reading found three more. A current desk with quiet topics and one lost packet counted as behind, and would have frozen for the
whole rerun. Closing waited for the rerun to end, which is waiting for subscribers. And a short stop of the process lifted the throttle. That throttle
was also a fixed number of messages a second, which a feed that grew busier could outrun, so a rerun now replays the
messages' own times, speeded up (`publisher/playhead.rs`).

## When half are behind

Then the lanes must stay live. With 480 desks cut off for 0.6 s, all were told to share, all joined 39 convoys, their sockets overflowed,
and the backlog *grew*. A desk now joins the convoys that bring it least waste, up to a limit on their feeds' whole rates, and takes
the rest as those finish (`subscriber/convoy.rs`, cbfb2a2). With the other dispatch desks switched off:

| Limit, packets a second | Backlog of 113 million messages, 0.9 s after the cut | Overflow |
|---|---|---|
| None (all desks on) | 149 million | up to 119 million packets a second |
| 170,000 | 43 million | up to 56 million |
| 110,000 | 85 million, and 18 after 1.5 s | none |

We took 130,000. `core-outage.toml` and `half-away.toml` are these two cases with longer cuts.

## The way back

With the convoy given its chance, a test that had passed by a rerun failed: 120 desks behind links of 100 Mbit/s caught up in a second, and
then stayed half a second late for three more. Going back to the lanes leaves one last hole, the same at every desk, and they left the convoy just
before fetching it. They now stay until it is filled. Simulated, six seeds each:

| | Healthy pairs lost | Freeze | Current after |
|---|---|---|---|
| Leave on going back | in three seeds | 559 ms or more | 2.3 to 5.6 s |
| ...and send no copy each of what many lost | in one | 607 ms or more | 2.1 to 4.3 s |
| **Stay** (15796b4) | none | 5 to 6 ms | 1.0 s |

Our first guess was the opposite, to go back *sooner*, with 0.1 s still to fetch. That lost messages too.

## A link with no room for a rerun

`lineside-audit run --scene jam --seed 1 --keyed false` gives 78 desks a link of 1.7 times the live traffic, with a queue of 64 KiB. Half of
them start by asking for 2 s of history, and later all are cut off. Until [the ration](jam.md) it **failed** badly, on time and not on answers: little or nothing is lost, but desks with
no fault of their own are up to 1.5 s late, and starved ones call a live publisher silent. One machine, one run each, with 3 to 4% of the time excused:

| The party's limit | Late messages | False silences |
|---|---|---|
| At least 1,200 packets a second | 2,694 | 618 |
| Starting at 1,500 and not 12,000 | 2,306 | 575 |
| **No floor but the feed's own, and the ends of answers are free** | 3,213 | 268 |

Light desks also used to lead a rerun, since 3 s of their topics is only a few packets. They now follow if they have been late for a while.
