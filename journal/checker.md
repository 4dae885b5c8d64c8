# Checking billions of deliveries, on machines that die

**The problem.** `peak.toml` makes about 9 billion deliveries and `bad-day.toml` 18 billion, and every one is to be
checked. The same checker has to work in the simulator, in a desk process that is about to get SIGKILL, and on a
thousand machines whose records must fit in 64 MiB.

## Options

Only the last was built. The others fail on arithmetic.

| Option | Why not, or why |
|---|---|
| Log what is published and received, and compare afterwards | At 16 bytes a delivery, 144 GB for `peak.toml`. A killed publisher loses the end of its log, the part that matters. |
| Share the publishers' counts with the desks in memory | One machine only, and a contended cache line for each message. |
| Check sequence numbers at the desk, and nothing else | Cannot see a missing head or tail, or tell whether a notice was early. |
| Make the schedule a pure function of the file, and the payload a pure function of its stamp | A desk checks content and order alone, and keeps only ranges and exceptions. The rest is judged afterwards by drawing the schedule again. |

The price is that a publisher may never skip a message, even one that `publish` refused, and that the judge must draw
every schedule once more. It keeps a bookmark every 64 messages rather than the messages.

## What it costs

One machine, busy with other work throughout.

| | Measured | How |
|---|---|---|
| A delivery, first version | 35.0, 36.5, 35.6 ns (41.5 ns in an earlier run) | `cargo run --release -p lineside-check --example check_cost -- workloads/peak.toml` |
| With payloads compared 32 bytes at a step (0e88db4) | 34.0, 30.8, 30.7 ns | The same, in alternate runs |
| Judging `bad-day.toml` at full size | 3.2 s on 8 threads, 126 MB | A throwaway program, with 1,080 records of subscriptions and no deliveries |
| A desk's record, median and largest | `bad-day` 18.8 and 20.7 KB; `congested-port` 18.9 and 33.9 KB; `churn` 35.4 and 35.5 KB | Simulated, `--rate-div 20 --desk-div 500`; traffic counts add 3 to 8 KB |

The aim was 20 to 30 ns, and it is just missed. In the first version's profile two cache misses, the stream's slot and the
histogram's bucket, took a fifth of the checking loop's time, and the comparison about as much. Nothing else stood out. In a
profile of the simulator on the classical bus, the function that the checker is inlined into had 5% of the time, so we
stopped there. A record grows with its notices, which are not capped: a desk that gets tens of thousands leaves a large one.

## Does it see anything?

The first swarm passed 10,000 seeds out of 10,000, which says as much for a blind checker as for a sound bus. The tests
break a bus on paper, but we also broke the real one (at 658d356), a line at a time, and ran `lineside-lab swarm --seeds 1000
--max-failures 1000`. Simulated:

| Sabotage | Seeds that failed | Mostly as |
|---|---|---|
| No notice for expired messages | 29 | silent gap |
| No open notice when an epoch ends | 45 | unsettled |
| A subscription starts one message late | 846 | silent gap |
| Old records are delivered again | 281 | duplicate |
| A notice names one message too many | 29 | early notice, order |
| Message 50 loses its last byte | 333 | content |
| The window is a tenth shorter than promised | 22 | early notice |

Only 2 to 5% of the seeds catch a fault in the notices, so a set of a hundred seeds would be too few.

On a scaled `bad-day.toml` (`--rate-div 100 --desk-div 25`), the checker counted 14,412 pairs lost from surviving
publishers, from the schedule. The bus's own `messages_lost` was 14,412.

## A wrong guess

We expected a desk that crashes for good to answer for whatever fell due before it died. The format lets off every pair of
an end that is impaired when the run ends, so there is no violation. The pairs do count in `healthy_lost`, which is why that
figure has to be read beside the verdict.
