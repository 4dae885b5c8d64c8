# One speed for forty feeds, and for a small hold

## Behind real routers

The first run of [the new recovery](data-plane-status.md) through emulated routers collapsed. In `make test-networks CASES=ssm-together`, five desks must fetch from forty thin feeds until their lanes open.
These are real processes, one run a row, and the machine was busy. The first row of the new recovery shared its cores, and the rest had six of their own. Only f6e956b was a release build.

| | Lost, of 140,781 | Fetches | Their answers | The latest message |
|---|---|---|---|---|
| f6e956b | 1,293 | 18,374 | 19,721 | |
| The new recovery | 35,057 | 100,399 | 4,414 | |
| A congested desk fetches no oftener than its speed brings a packet | 9,872 | 15,859 | 7,440 | |
| That, and the ration of requests | 5,899 | 15,033 | 7,316 | |
| The ration, and the median of the feeds' queues | 0 | | | 10.5 s |
| All three | 0 | | | 3.9 s |
| **As it stands:** all three, and any feed's queue that has lasted | **11,757,** and 48 violations that were not traced | 14,971 | 9,479 | |

Each feed counted as 100 kB/s in setting its fetches' pace, so the desks sent up to 8,000 a second through a router that forwards about 10,000.
And the speed was cut by the longest queue of any feed. A trace of one desk showed a median of 0 and a longest of 15 to 30 ms, again and again, while its speed stayed near 0.08 for four seconds.

The median alone would never yield to one publisher's own uplink. So a feed's queue also counts once it has stood in four readings running (`subscriber/catch_up/queues.rs`).
In its one run that undid the gain. Whether the rule or the machine's load did so is not known.

**These runs depend greatly on the cores,** so each row is weak evidence. The last build was run once on the six, and once on sixteen that were shared with other work:

| Lost, and violations | Six cores | Sixteen | The latest message on sixteen |
|---|---|---|---|
| `ssm-together` | 11,757, 48 | 0, 0 | 0.7 s |
| `light-beside` | 2,032, 8 | 0, 0 | 1.8 s |
| `sparse-together` | 84,417, 10,327 | 0, 0 | 1.1 s (f6e956b: 3.2 s) |
| `sparse-busy` | 87,349, 33,770 | 0, 0 | **6.8 s,** where 5 are allowed |

The kinds of those violations were not kept. The first collapse had 10,013, all late notices. With the median alone, `sparse-together` lost 5,118 on the six cores, and had none.

Rarer fetches at first let copies start again behind a full link, since those stopped for only 300 ms after each. They now stop for the fetch's whole term.

### Against f6e956b, on the same cores

The runs above had debug assertions on. These are optimised builds, one run a figure. Other work loaded the machine, and shared the cores of the last row.

| Lost (violations) | Cores | f6e956b | Before the mends below | After |
|---|---|---|---|---|
| `ssm-together` | 6 | 0 | 0 | |
| `light-beside` | 6 | | 0 | |
| `sparse-together` | 3 | 30,217 (313) | 351 | |
| `sparse-busy` | 6 | 0, 0, 0 | **977,** 0, 0, 0 | 0, 0, **8,643 (657)** |
| Its latest message, where none was lost | 6 | 3.5 to 3.6 s | 5.9 to 7.7 s | 4.7 to 5.8 s |
| `sparse-busy` | 2 | 134,093 (92,415) | 95,552 (65,840) | 101,660 (62,954) |
| `sparse-busy`, alternately | 6, shared | 100,346 (16,019), 42,278 (1,500) | | 30,635 (16,223), 16,366 (8,610) |

Every violation was `Late`, but for 553 `Unsettled` at f6e956b. On two cores a desk's trace showed packets waiting 1 to 2 s on their way.
Heartbeats say what has expired, so that is [the late notice behind a deep queue](bugs/late-notice-behind-a-deep-queue.md).

In the run that lost 8,643, queues reached 250 ms. The paused desks yielded to them, at speeds of 0.1 to 0.7, until the window's edge came.
So the new recovery loses less where routers are far too slow, but can lose where they are only just fast enough, and f6e956b was not seen to.

The traces showed two faults, both mended:

- **A starved desk passed for one that runs in fits,** and so went back to a speed of 1.5 with a second of queue ahead of it. It now does that only with no queue. The run on two cores shows no gain from it.
- **Up to 17 of 40 feeds stopped coming by multicast** in the middle of a run, and were fetched from then on. A move awaited its trees only if the pace had just grown, and a tied vote, as when three far desks pause, let it go ahead.
  With both changed, the traced desk fetched 0 or 1 feeds for good in the two runs that lost nothing. The two changes were not measured apart, and no simulated test covers them.

## A hold under 1 MiB

Such a hold borrowed room for six round trips of the live feed. It forgot what was being fetched, so it dropped most of what it had asked for, and the speed ran up to 32.
Simulated, in `found/a_distant_desk_with_a_small_hold_fetches_fast_enough.toml` with 64 KiB, five draws (two for the first row):

| | Draws that lose over 300 | Bytes a byte |
|---|---|---|
| As it was | both | 7.4 to 7.7 |
| Keep a desk with a full hold off the shadows, and fetch at each drop | 5 | 3.0 to 3.1 |
| **Borrow for (1 + speed) times the feed** | 0 | 1.6 to 2.1 |
| That, and cap the speed by the hold | 0 | 1.6 to 2.0 |
| Always borrow the whole 1 MiB | 0 | 1.15 |

The last is simplest and quickest, within the same bound on memory. It was not taken, because the tests' small worlds would then hardly ever fill a hold, and dropping would go untested.
Borrowing for two more steps while fetching shortened this world's tail by a third, but lost more in two draws of six of another, and was left out.

A hold that is full needs a speed above 1, since all that is live must be fetched again. On a link with less room than that, the desk stays at the window's edge until the feed eases.
