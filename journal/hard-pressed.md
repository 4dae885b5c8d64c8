> Superseded by [one recovery design](one-recovery.md): credit and echoes took the place of the fetch's pace and reach. The rules for the hold and for large messages remain.

# Fetching when it is hard pressed

**The problem.** Three of a million swarm seeds failed, and the audit twice saw a desk with no trouble of its own wait far
longer than 250 ms just after it started. All of them led to the fetch, which is meant to be the path that always works.

One seed says little, since any change to the protocol deals it new luck. So each workload was run under many draws
(`lineside-lab sim FILE --seed N`), and the figure is the share of draws that fail. Those figures are simulated.

## Three seeds

| Seed | Conditions | Cause |
|---|---|---|
| 844895 | A 64 KiB hold; 60% of packets held up to 70 ms | The hold was first come, first served. Once full of distant records it refused the ones that came next, so desks were most of a second behind when they dropped the topic |
| 868791 | A 64 KiB hold; 11 MB/s in bursts; 5% loss | What a burst overflowed waited 10 to 20 ms for a lane that would never bring it, while two more bursts were dropped. Each fetch then asked for more than could be held |
| 976105 | 60% of packets held up to 180 ms at each of two hops; then the publishers die | Answers came after the next fetch had gone, and counted as none. So fetches slowed to ten a second, and asked only for holes that were old by then |

The steps, each added to those above it. The second row is the new [pace](pace.md), which made two of them worse.

| | 844895, of 100 | 868791, of 6 | 976105, of 100 |
|---|---|---|---|
| 5d5d16d | 65 | 6 | 82 |
| a77f45f | 88 | 6 | 100 |
| A full hold sheds a stream's farthest records (`shelf.rs`)¹ | 56 | 6 | 100 |
| What it drops is fetched at once | 30 | 6 | 100 |
| A repeated fetch asks for every hole; lanes get 50 ms at most (`overdue.rs`) | 30 | 6 | 100 |
| An answer that was overtaken is not taken for one that queued (`reordering.rs`) | 12 | 6 | 3 |
| A stream may take 31 times the free room, not 7 | 7 | 6 | 3 |
| A fetch asks for 0.4 of the hold | 8 | 1 | 3 |
| **As it is, at 0494e38** | **3** | **0** | **3** |

¹ From here to the last row but one, on a draft of a77f45f.

**They do not reach zero, and cannot.** The first path scatters some 76 KB over the time that a packet may be late, which is more than
the hold. On the second, a message lost 250 ms before its publisher dies needs a request that may take 360 ms to arrive.
The three seeds pass, and their workloads are in `lab/lineside-sim/tests/found/`, but with other luck they would not.

## What the cures broke

Both were found by running the swarm again.

| Seed | Cause | Now |
|---|---|---|
| 832935: all of 12 draws lost messages | Our own 0.4. Over a round trip of 2 ms, that was less than the feed | A quarter of the hold, plus a round trip's worth. None of 12 |
| 900519: 10,567 lost | Shared packets were charged to desks up to 256 messages behind them, which had room for five. The old pace had hidden it | A fetch states its `reach`. The hold's special rule for shared records went, which took catching up from 2.3 s to 1.8 |

We first let *any* late answer clear the fetcher's caution. That cured 976105 too, but a late answer is just what a full queue
gives. A queue keeps its order, so only overtaking counts.

## Room for large messages

Four later seeds of 355,310 lost 10 to 460 messages each at 100678a, all with a hold of 64 KiB and messages of up to 20 or 300 KB.
A trace of one desk's fetches showed the same thing in each: streams *parked*, waiting for room to put a message together.

A message could be begun only while those in hand came to less than half the hold. So one message of 32 KiB kept every other
from starting, even one of two pieces. A parked stream's live packets were dropped, and had to be fetched. And a stream that was behind began
each message as it finished the last, so the others waited until theirs had expired.

Yet the bound on memory was always half the hold *plus the largest message*, 1 MiB, and that mebibyte lay unused.
**Now a message is begun if it fits within that same bound.** Draws of 40 that fail, with each seed's workload:

| Seed | What waited | Before | Parked streams hold nothing | **It need only fit** | 8 MiB, whatever the hold |
|---|---|---|---|---|---|
| 24024839 | Most of 18 streams, after a cut | 40 | 40 | **0** | 0 |
| 24116047 | The second of two bursts, with no fault at all | 38 | 40 | **0** | 0 |
| 24127031 | Messages of 1,600 bytes, behind ones of 300 KB | 37 | 23 | **0** | 0 |
| 24327943 | One feed, for a whole window, behind another | 11 | 0 | **0** | 0 |

The last column would have raised the bound, so we left it. A reduced `bad-day` (`--rate-div 10 --desk-div 5`) prints the same report before and after.

**Not cured: messages near 1 MiB with a small hold,** of which still only one or two fit. The swarm makes none. With sizes up to 1 MB at the same
bytes a second, the last three workloads failed 82 draws of 120 before, and fail 45 now. Having parked streams hold nothing as well made that 33.
Setting room aside for one parked stream, so that it gets the next turn, made it 50. Neither was worth a rule: with 8 MiB none of 54 fails, and
`Settings::held_bytes` states the need. The default gives 65 MiB.

Of 30,222 fresh seeds with the least hold and large messages (among 1.5 million from 40,000,000), two failed before and none does now.
One of those passes by luck. Like 844895, 40652575 has a path that scatters more than 64 KiB, and desks that are over 250 ms behind when they drop a topic.
It failed 34 draws of 40 and still fails 11, or none with 128 KiB.

## The slow start

**The audit's 637 ms was not reproduced,** so its cause is inferred. That run had processors to spare. We had six, on which the
audit excuses over half of the time, and it passed.

The seed does explain why the breaches came in the run's second second: it has two feeds publish a message of 1 MiB, at 1.34 and
1.74 s. With joins slowed by hand, so that everything had to be fetched, desks waited up to 553 ms by the wall, mostly behind those two.
Reading that path found three faults. Each has a test in `scenarios/fetching.rs` that fails without its fix (fake clock):

| Fault | Before | After |
|---|---|---|
| A backlog was counted in messages, so 1 MiB counted as one, and got the slowest pace | 217 ms | 98 ms |
| Messages held behind a large one were counted as its pieces, and so as missing. After 270 ms the desk thought itself behind, dropped all that it held and fetched it again | Fell behind | Does not |
| A slow first round trip made the fetcher wait 150 ms for lanes, twice over. The audit's other breach was 333 ms | 315 ms | 116 ms |

With slowed joins on six processors, the first and last fixes made no difference that we could see: 2 of 12 starts had a wait of
over 260 ms by the wall before, and 3 of 12 after. In the one that we traced the publisher was short of a processor, and 130 ms
went on finding that the catch-up group was not heard either. None broke the audit's rule, which leaves starvation out.
