> Superseded by [one recovery design](one-recovery.md): desks that lack the same messages now share sweeps on shadows, in place of convoys.

# A crowd that falls behind together must not be served one by one

## The problem, and how we knew

On 200 real machines with all 1,080 subscribers at a tenth of the rate (8e31152), four of the five complete runs lost
messages at healthy desks, with notices. One was `peak-clean.toml`, which has no faults. The machines' network stalls now
and then for up to a second. In `peak.toml`, from 5 s to the end of the feeds, publishers sent about 280,000 catch-up
packets a second, as many as all the live data, and 1% of them were shared. One publisher averaged 1.6 Gbit/s for a feed
of under 0.1. The relay on its path lost 2.8 million packets, and desks behind it slid back until the window ran out.

The simulator had never shown this, because its publishers have 10 Gbit/s. A convoy formed only when the publisher's own
budget of 220,000 packets a second ran short, since only then do those in front wait for those behind. On a narrower
path the budget is never short. Every desk is served alone, the path fills, and live data is lost in it too.

## On one machine

`lab/lineside-sim/tests/crowds.rs`: one publisher of 15,000 msg/s, 160 desks with 1% loss, 150 of them cut off for
0.7 s. All figures below are simulated, with 7 s of feed and a window of 3 s, and 4.9 million healthy pairs. Each cell is
the healthy pairs lost, then the freeze, then the time to catch up. The last two columns are other workloads on
10 Gbit/s, and give only the time to catch up.

| The catch-up budget | 0.5 Gbit/s, 16 MiB queue | 0.5 Gbit/s, 512 KiB | 0.25 Gbit/s, 4 MiB | 30 desks that want a tenth each | 1,000 desks cut for 1 s |
|---|---|---|---|---|---|
| Fixed (before) | 2,199,627, infinite, 7.6 s | 1,838,942, infinite, 7.4 s | 2,273,967, infinite, 7.4 s | 0.77 s | 0.96 s |
| Twice the mean pace of those sharing | 2, infinite, 6.7 s | 0, 193 ms, 1.9 s | 0, 557 ms, 2.7 s | | |
| Twice the mean pace of all who are behind | 0, 26 ms, 2.2 s | 0, 26 ms, 2.2 s | 0, 1,146 ms, 3.9 s | 12 s, with losses | |
| 5 times the feed | 0, 227 ms, 2.3 s | 0, 189 ms, 2.4 s | 0, 1,818 ms, 5.3 s | 0.77 s | |
| ...plus 0.03 a fetch | 0, 87 ms, 1.5 s | 0, 95 ms, 1.5 s | 2,036, infinite, 6.1 s | | 4.8 s, with losses |
| **...plus 0.03 a desk in trouble** (c32b8a0) | 0, 138 ms, 1.5 s | 0, 190 ms, 1.6 s | 14,713, infinite, 5.7 s | 0.77 s | 1.23 s |

Following the desks' paces adapts to the path, but starves desks with narrow interests, each of which asks for little. A
plain multiple of the feed forgets that every shared packet is lost by 1% of the convoy, and those losses are made good one
by one. Counting fetches undercounts a large crowd, as only 256 are kept. The price of the chosen rule on a free path: a
rack of 24 full-rate desks, cut off for 2 s, is current after 1.04 s instead of 0.86.

## Wrong guesses

That desks left the convoy because their pace fell, and that long queues made the publisher send shared packets twice.
Changing both made no difference in three of the four cases, and 1% in the other.

## What that left

- The publisher still takes no notice of loss. A path with less than about ten times the feed's rate collapses under
  150 desks, as the third column shows, though it now loses under a hundredth of what it did.
- A fetch that times out does not slow a desk's pace. Only one that is answered in part does.
- **On 200 machines the fix helped, and was not enough** (407b416, one run each, with one relay missing). Catch-up in
  `peak` fell from 5.4 to 1.2 million packets, and the worst relay lost 66,000 packets instead of 2.8 million. But 13
  healthy desks still lost 129,809 messages, against 720,977 at 29 before. The worst losses of packets were now on the way
  into single desks' machines. `peak-clean` lost nothing where its relays were whole.

The first two were mended [later](pace.md).

## A jam needs no crowd

A rehearsal on 24 real machines, with 108 subscribers, lost 13.7 million healthy pairs in `bad-day` (0db8afb). Seven publishers shared a
tunnel that delivered about 0.6 Gbit/s, for 0.33 of live traffic. Once it had hiccuped they sent 100,000 catch-up packets a second into it until the run
ended, 2% of them shared. In the simulator, with such an uplink cut for half a second, the same happened. Each publisher had some 34 desks
behind, which is no crowd, so none held back or asked them to share. And as their paces fell, those that did share left the convoy, as a slow port should.

Now eight fetches are a crowd while the path is jammed (`publisher/jam.rs`), and `must_share` overrules a slow pace. The figures are simulated: 7 publishers, 108 desks,
8 s, a window of 4 s, 4.4 million healthy pairs. Each cell is the healthy pairs lost, then the time to catch up.

| | 0.85 Gbit/s, 1 MiB queue | 0.85, 8 MiB | 0.6, 1 MiB | 0.6, 8 MiB | A paused desk beside 20 slow ports |
|---|---|---|---|---|---|
| Before (3d37c48) | 1,255,508, 10.5 s | 61,807, 8.5 s | 2,109,209, 10.6 s | 2,264,339, 10.8 s | 0.45 s |
| Any loss of answers is a jam | 0, 1.5 s | 0, 2.0 s | 0, 6.9 s | 584,905, 9.1 s | |
| ...and the budget rises slowly after loss | 0, 1.5 s | 0, 2.5 s | 0, 6.1 s | 869,213, 9.6 s | 6.07 s |
| ...and a queue of 20 ms counts as loss | 0, 1.6 s | 0, 2.1 s | 0, 7.5 s | 806,197, 9.5 s | |
| **Slow rise, and a jam only if many are fetching** | 0, 1.5 s | 0, 2.5 s | 0, 6.1 s | 574,053, 9.1 s | 0.45 s |

We expected the queue's delay to be the better signal, and it changed little. The slow rise earns its place after a cut of 1.5 s, where it halved
the catch-up traffic on the short queue. At first "many" was half of any audience, and 20 subscribers on a path that reorders then lost messages in 26 draws of 60 of
`reordered_answers_do_not_slow_a_fetch`, against 1 before. With at least 32 it is 1 again. Both sides are tests in `lab/lineside-sim/tests/crowds.rs`.

On 200 machines no healthy desk then lost a message in five runs. Catch-up in `peak` was 0.14 million packets, where it had been 5.4 and 1.2.
We did not run the version without this fix on them, nor this one on the 24.

What is left:

- A path with 1.3 times its live traffic and a deep queue still collapses (the fourth column).
- Answers that are only reordered count as lost, so 32 desks or more on a badly reordering path will be held back for nothing.
- Behind a real relay at its limit, NAKs and repairs kept it full for seconds, and 180 healthy desks fell up to 4 s behind. We have no simulation of that yet.
