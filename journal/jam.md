> Superseded by [one recovery design](one-recovery.md): each desk now lowers its own lease when its path is congested, and the publisher keeps no ration.

# A full link is the publisher's problem, and is counted in bytes

**The problem.** Three failures turned out to be one. On 200 machines, a stall of 0.1 s behind a busy relay set off 100,000 repairs a second, and
left desks seconds behind. In the audit's `jam` scene, a link with 1.7 times the room that live traffic needs stayed full. And in the simulator, a
link with 1.3 times the room never recovered from a cut. In each, a full link lost live data, every desk behind it asked for a copy, and the
copies kept it full.

There was already a limit for a party of desks ([pace.md](pace.md)). The counters of one `jam` run showed why it did not help. A feed that
sent 470 data packets a second was sending 4,400 *repairs* and 4,200 packets of catch-up. The limit did not cover repairs or small holes, it
started at 12,000 packets a second, and it counted packets where the link counts bytes.

## Options

| | |
|---|---|
| Lower the floors of each desk's own pace | A fair part of that link's spare room is 9 packets a second for each desk, too few to steer by. Not built. |
| Tune the party's limit | Three settings were tried [before](rerun.md#a-link-with-no-room-for-a-rerun). All failed the scene. |
| **One ration of bytes for everything that mends, steered by what desks say of their path** | Chosen. It replaced the party's limit, which is last found in 5fa5dc4. |

Every NAK and fetch now carries its sender's loss and delay (`subscriber/strain_meter.rs`). When many are strained at once, repairs and catch-up for those
desks come out of one ration (`publisher/jam.rs`, `publisher/ration.rs`), and they join the catch-up group, so that a hole they share costs one
packet. Desks that are not strained are served as before.

Simulated, 160 to 600 desks, seeds 1 to 3, before (36ac451) and after (5511d68). Most are in `lineside-sim/tests/crowds.rs`, some of them shortened.

| A stall or a cut, behind | Before: pairs lost; freeze; current after | After |
|---|---|---|
| A relay with little to spare, 180 of 600 desks | 1.5 to 1.7 million; never | none; 20 to 25 ms; 0.6 to 1.0 s |
| A publisher's link with about 1.3 times the room, 4 MiB of queue | 2.4 to 3.4 million; infinite; 7 s | none; 0.8 to 1.1 s; 4.7 to 5.0 s |
| The same at 0.25 Gbit/s | none; 60 to 119 ms; 0.9 s | none; 70 to 116 ms; 0.8 to 0.9 s |
| The same at 0.5 Gbit/s, 16 MiB of queue | none; 140 to 188 ms; 1.3 to 1.6 s | none; 14 to 18 ms; 0.7 s |
| An uplink that seven publishers share | none; 15 to 1,631 ms; 2.2 to 4.4 s | none; 19 to 25 ms; 0.8 to 1.2 s |
| A copy of the `jam` scene | none; 14 to 214 ms; 4.9 to 5.4 s | none; 15 ms; 2.4 to 2.9 s |

Letting easy desks out of the ration (below) came later, and costs the second row something: with it, one seed of six lost 11,496 pairs. That has [since been mended](narrow-links.md).

The first row is our model of what happened on 200 machines. **Those runs have not been repeated.** The real `jam` scene is in [the audit](audit-runs.md).

**What it costs.** After a wide outage the ration starts low even if the path is wide. With 480 desks cut off at full rate, catching up began
about 0.35 s later. A bolder start saved 0.1 s of that, and was taken out again when the `jam` scene failed badly with it. And when heavy loss strikes everyone at once,
repair is rationed for about 0.15 s before the publisher finds that this does not help.

## What we got wrong

Most of the work was in telling a full link from things that look like one. Each of the first four has a test.

| It looked like a jam | What that cost | Now |
|---|---|---|
| 25% loss at every desk | 1.3 s with hardly any repair | Loss that does not ease, with no delay beside it, is excused at once |
| 10% shared loss, hovering at the threshold (swarm seed 2083639) | The ration was lowered again and again; healthy desks lost messages | Desks report only loss above their usual, and loss alone never takes the ration below the feed's rate |
| Reordering (3151006) | The same | A desk that sees packets overtaken reports no strain |
| A desk back from a cut of its own, while another rack was jammed. The audit found this | It lost 21,790 messages, which broke the fourth promise | A desk that is easy while the others are strained is let out. It now loses nothing, but is current 0.3 s later than if there were no jam |
| A queue that *other* publishers kept full | The one that had given way took that for proof of innocence, and became the worst | An excuse for loss does not cover a queue. One used to be excused after 3 s |
| A path that had become 40 ms longer, for 20 desks with a backlog. The audit found this too | Starved desks asked so seldom that each lull restarted those 3 s. The ration was never lifted, and all 20 lost messages (toy network) | Our first cure, for lulls alone, left 80 and 200 ms losing. [The second](narrow-links.md) replaced it, and the 3 s with it |

- **Growing by a percentage never evens out.** Three publishers on one link sat at 0.6, 7 and 10 times their feeds. Near a known limit the steps are now equal.
- **A rerun cut in just as the convoy got going,** and at 1.9 times the lanes' rate it filled the link again. It now leaves a crowd that is in its
  convoy alone: seven eighths of it, or a quarter if a queue has lately been seen. Our first rule, half of the crowd, stopped reruns that a full-size outage needs. The next was checked all through the trial, and
  since desks join every convoy for a moment after an outage, it put some publishers' reruns back. `core-outage.toml` then collapsed with seed 601, as desks could not take reruns and convoys at once.
  We blamed two other things before comparing with the old code. It is now checked when the trial ends (74fc3ff). **Only that full-size run shows this; no small test does.**
- **After an outage desks NAKed packets that the publisher had forgotten,** 28,000 times a second in the copy of the `jam` scene. A gap of over four packets after 150 ms of
  silence is now left to a fetch, and a strained desk repeats its NAKs more slowly. Neither was measured alone.
- **Retries fed the queue.** Requests were repeated after 6 ms into a queue of 32. They now allow for the delay that heartbeats show. Doing that for every
  fetch lost messages on paths that reorder, in 274 draws of 300, so fetches allow for it only in a crowd.
- **A new desk's rewind began with a burst** as large as that link's whole queue. It now starts at 400 packets a second. We could not show that this alone helped.

## Half the desks at once, on a wide network

With 480 desks cut off for 2 s at full rate, each can afford only some publishers' convoys, and publishers spend their budget on the rest, singly. How fast they gain
depends on the draw. With seed 1 the backlog falls by about 40% in a second. With seed 501 **it hardly fell at all**, before this change or after.

We tried sending convoys first, at three times the feed's rate (78629a5, removed in ecef8e3). Seed 501's backlog then nearly halved in a second, and then almost stopped falling. Seed 1 lost its
storm of socket overflows, but was left with a scattered tail that had not cleared 3 s later. Neither was a clear gain, and we did not find why the tail forms no second convoy.

**The cause** showed in the cores. The busiest publishers were full, while the desks that were behind used 0.4 of a core. A publisher serves the oldest want first, so its convoy
goes no faster than those it serves singly, and that was just the feed's own rate. Desks had budgeted for convoys at two or three times that rate, and waited for those to
finish before joining others. So each side waited for the other. A desk now goes by the packets that it really receives (`subscriber/appetite.rs`).

Simulated at full size, seed 501, one run each. The backlog starts at about 520 million messages.

| A desk joins convoys worth | Backlog 4 s after the cut | Then |
|---|---|---|
| 130,000 packets a second, always | 488 million | We stopped the run |
| Up to twice that, while it has room¹ | 144 million | **A storm.** As desks went back to their lanes, the last convoys sped up and overflowed them: 2 million repairs a second |
| The same, and fewer above 300,000 received¹ | 249 million | No storm, but slow |
| **The same, at 340,000** | 146 million | Current after 7.4 s, with nothing lost and no storm |

¹ With the cut moved to 0.3 s.

That is a cure for standing still, and not for lateness: 4 s are allowed. The last three seconds go to a few publishers whose cores are full. `core-outage` is unchanged, at 4.5 s.
