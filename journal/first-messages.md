# Sending the first messages without a wait: tried, and undone

**The problem.** A low-rate feed that started beside a crowd on busy hosts [kept its first messages](the-start-of-a-thousand-desks.md#the-start) until the desks had probably joined their lanes.
That is a publisher waiting on receivers. It went by 30 times the longest delay of a request, so one wait of 100 ms for a core brought the whole 3 s. 540 desks froze for 1.0 to 1.8 s as the load began.

**We deleted the wait (daeeaff9), and put it back.** Without it, desks that join late fetch what they have missed. That shortens the freeze of 540 desks, but 1,080 then lost messages in every run.

## What it gains and costs

These are real processes: `workloads/peak.toml` for 4 s at a thousandth of its rate, on 8 cores of their own, with a development build. The two builds ran in turn, on three seeds. The machine's other cores were full.
The sizes have as many desks for each core as 540 and 1,080 have on 32 cores, but four times as many publishers. Nothing was lost, though runs that are shorter than the window cannot show that nothing would be.

| Longest freeze at the start, s | With the wait | Without |
|---|---|---|
| 135 desks | 2.2, 2.2, 2.2 | **0.30, 0.40, 0.36** |
| 270 desks | 3.7, 4.6, 2.8 | 3.3, **5.1, 7.2** |
| Their median latency, ms | 41, 113, 24 | 28, **609, 722** |

So the wait was nearly all of the freeze where cores have room. **Where they are full, two runs of three were worse without it,** and a backlog from the start can outlast a window there.
The earlier evidence for the wait was two runs of 1,080 desks, which lost 80,833 messages with it and 151,589 without.

## On 32 cores

Real, by `bench/many-desks/run 2` and `1`, in turn on a machine that ran nothing else. 36119b3a has no wait, and has all the other work on speed.

| | 51845137 | 36119b3a |
|---|---|---|
| 540 desks: the longest freeze at the start, s | 0.71, 1.22, 0.47 | 0.41, 0.71, 0.35 |
| 1,080 desks: lost, of 9.1 million | 0, 0, 0 | **5,371, 97,429, 410,720** |
| Their late deliveries or notices | 0, 0, 0 | **140, 12,582, 77,776** |
| Other faults | 34 false alarms in one run | 62 early notices and one with a wrong range, in the last run |

A loss is worse than a freeze, so the wait is back. **That it was the only cause is not shown.** Three more pairs of runs had the wait, at 76d04db9.
The new build lost nothing in its first, and froze for 6.4 s. Its other two gave no figures, because the script failed when a desk's thread ended as it was being read. The script now leaves such a desk out.
In the same pairs 51845137 lost 0, 1.8 million and 2,617 messages. The host withheld 522 core-seconds from the second of those, and 3 from the others.

## What is left

- [Lanes that mend through stalls](lanes-through-stalls.md) do not help here, since a late desk has no gap on a lane that it has only just joined. Each fetches its own start, and shares it only if it joins the catch-up groups, which takes the same lock in the kernel.
- A rival that was not built would keep the wait, and end it when the sampled desks report that they hear their lanes. It would still be a wait on receivers.
