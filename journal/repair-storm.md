> Superseded by [one recovery design](one-recovery.md): NAKs are now answered with parity from an allowance that each lane earns, and the rest is fetched under a lease.

# Multicast repair has a limit

**The problem.** `burst-loss.toml` at full size ran out of memory, and scaled down it passed. Totals could not say why, so the
simulator got `--timeline`, and the fourth line of its output did. Desks that lose 2 ms at a time get nothing from parity, and among
a lane's 150 listeners somebody has missed nearly every packet. Publishers multicast more repairs than data. The busiest desks'
sockets overflowed, which was more loss to repair, and 0.3 s into the feed every desk was at a full core.

| Tenth of a second | Data, packets/s | Repairs/s | NAKs/s | Cores a desk | Delivered |
|---|---|---|---|---|---|
| First | 1,651,000 | 1,364,000 | 436,000 | 0.64 | all |
| Second | 1,561,000 | 1,624,000 | 648,000 | 0.70 | 99% |
| Third | 1,487,000 | 3,224,000 | 9,595,000 | 0.93 | 75% |
| Fourth | 1,442,000 | 3,728,000 | 12,465,000 | 1.00 | 14% |

We had a budget for each desk's requests and one for the publisher's work. We had none for what repairs cost the *listeners*.

## The choice

A lane earns multicast repairs by sending data (`publisher/airtime.rs`): a sixteenth of its packets for losses that few have
reported, and a quarter for those that many have. Past that, a loss that few share is answered to each alone. Multicast is still the rule. At the
plain peak, repairs are 2% of the data.

All figures are simulated at full size, for the first second or two of the feed, one run each.

| Step | Seed | Worst p99.9 | Freeze | Cores a desk |
|---|---|---|---|---|
| No limit (5d5d16d) | 1 | collapse | | 1.00 |
| Airtime | 1 | 48 ms | 75 ms | 0.44 |
| Drop a waiting answer if the packet is multicast meanwhile; queue what is over the budget, of 150,000 a second (f6506a6) | 1 | 22 | 84 | 0.45 |
| A budget of 100,000 again, and the new [pace](pace.md) (a77f45f) | 2 | 25 | 47 | 0.44 |
| Refuse what is over the budget, and fetch at once what a lane gives up on (e7ccc8c) | 2 | 13 | 47 | 0.44 |
| The same, for all 10 s | 201 | 47 | 77 | 0.44 |

Half of the budget's burst is now kept for repairs that serve many (e8718f3), because a rack's outage spent it all on the first few
desks to ask. [The results](first-measurements.md) have the whole workload after that.

## What we got wrong

**A queue is kinder than a refusal.** It let a flood draw 52,293 repairs in half a second where the budget allows 50,512, which a test
caught, as it had the higher budget. It was slower too: a fetch packs only the wanted messages, so a desk that is refused is better off
than one that waits.

**Two desks asking means a shared loss.** With outages it is chance. It also drove the [backoff](backoff.md) to its longest, for nothing.
A loss is now shared if a thirty-second of the lane asks, and backoff grows only for NAKs whose repair was already on its way.

**Past the limit, a copy for each asker is always safe.** If the loss is on the publisher's own link, everybody asks, and it sent 100,000
repairs a second into a link that carries 8,000. A packet that many lost is now multicast or refused, and never sent to each (15796b4).

## Distant desks

At 20 ms a lost NAK or repair cost another round trip, and two of them made a freeze of 82 ms. Such a desk now asks three times,
3 ms apart, and is answered each time, unless losses are plainly shared. In 1.4 s of `distant-desks.toml` the worst p99.9 went from
45 to 28 ms, and after the first 0.3 s the longest wait from 60 to 36.

## Left

An outage costs a publisher about a packet for each one lost, and the busiest is near its budget in this workload. Parity goes on
being sent, though it mends little.
