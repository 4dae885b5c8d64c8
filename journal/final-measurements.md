# The final measurements with thirteen desks, and against Aeron

All are real, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Its host still withheld some time, which is given in core-seconds.
[The performance page](../docs/performance.md) has the tables. This entry has what they leave out.

## The last release in today's lab

72cf84a4's own lab steered every packet to another CPU, which took a third of the machine. So we compared c41f6277 with be4512c7, which is 72cf84a4 with only that changed. There were three runs of each, in turn, on fresh seeds.

**In this lab the release does not collapse at a third of the rate, and its tail at a tenth is 7 to 14 ms, not 50.** So most of the gain over the release's published figures is the lab's. The bus's own is a factor of about 1.7 at a tenth, and 2 to 6 at a third.
The host withheld 49, 6 and 202 core-seconds from the release's runs, and 6, 16 and 33 from the new ones, so the release's third run is unfair to it.
Percentiles leave out the start. With it, the p99.9 of all desks at a third of the rate was 63, 121 and 92 ms, and the third run's start froze one desk for 265 ms, which the checker calls late.

## Half the rate has got worse

At ea5ff2c7, three runs at half the rate lost nothing, with a worst p99.9 of 21 to 26 ms. At c41f6277 one of three lost 2.1 million messages. So we ran 6f2abfd8 and c41f6277 in turn, for 14 s each, on the same seeds.

| Seed | Build | Host withheld | Lost of 38 million | Repairs, thousands | Catch-up packets, thousands |
|---|---|---|---|---|---|
| 5511 | 6f2abfd8 | 187 | 4,183,730 | 592 | 4,801 |
| | c41f6277 | 196 | 7,657,871 | 2,501 | 8,953 |
| 5512 | 6f2abfd8 | 86 | 12,417 | 226 | 1,686 |
| | c41f6277 | 63 | 401,347 | 1,872 | 7,510 |
| 5513 | 6f2abfd8 | 65 | 0 | 140 | 7 |
| | c41f6277 | 51 | 0 | 118 | 2 |
| 5514 | 6f2abfd8 | 76 | 0 | 129 | 3 |
| | c41f6277 | 83 | 2,155,935 | 2,308 | 9,320 |

Each run had about 5 million data packets. Both builds can collapse, and four runs do not show that the new one does so more often. But **its collapse is deeper.**

We did not bisect it. By reading, the suspects are in db656932, which was [judged on one desk at a time](a-desk-that-is-behind.md) and never on `peak`:

- A desk now stays off its lanes for at least 2 s, where it went back after half a second if fetching brought little. Here the publishers share the desks' cores, and each desk off its lanes costs them a feed.
- A desk that is short of CPU now fetches a gap sooner, and at the feed's rate. That would explain the repairs.

We kept the change, since it raises what a lone overloaded desk delivers from 0.55 to over 0.9 of what it can, and the fixes for shared links rest on it. That choice was not measured against the other.

## Against Aeron

The earlier comparisons shared their machine with builds. We repeated them on a machine that ran nothing else, with a later Aeron, a snapshot of 1.47, in turn with Lineside.

- At 6f2abfd8 the host withheld at most 2 core-seconds a run. Those are the figures on the performance page.
- At 6af156a8 it withheld 8 to 174, and both systems had runs in which much did not come. At 600,000 messages a second the medians were 1,597 ns against Aeron's 1,654 for the publisher, and 798 against 1,060 for the desk.
  One desk at a million a second got 72, 63 and 36% in time, and Aeron's got 98, 0 and 18%. At 1.25 million it got everything in two runs, and Aeron's 2 to 16%. These runs cannot tell a regression from the host's stalls.

We had hoped that a quiet machine would lower the ratios of CPU. It did not. Either publisher uses about 9 of 12 seconds of its core at 400,000 and at 600,000 messages a second, so the figure is mostly the cost of being woken every 100 µs.
The work for each message shows only near the ceiling. There Aeron's publisher was full at about 1,000 ns a message, and Lineside's carried 1.5 million a second at 650.
At 2 million, Lineside delivered the same 68.9% in all three runs, which suggests the cap on the window's bytes. We did not check that.
