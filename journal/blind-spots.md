# What the lab could not see

**The problem.** Trials of a new data plane passed the lab and then did badly on workloads written to hurt them. Four things were hidden from it, and one rule was missing.

| Hidden | Why | Now |
|---|---|---|
| A policer | Every link queued before it dropped, so a controller was always warned by delay | `policer_gbit` |
| Other people's traffic | All delay on a link was of the bus's own making | `other_gbit` |
| Desks behind a link that is narrow throughout | `gbit` impairs, so they were never healthy and never timed | *Narrow* pairs |
| The start | Percentiles began after 2 s, and the one freeze could not tell the start from the rest | Two freezes, and p99.9 with the start |
| Harm to bystanders below 100 ms | Only absolute bounds applied | Isolation |

## Choices

- **Narrow pairs are a class of their own.** Calling them healthy would have changed every recorded figure, and failed tests of the present recovery that are about something else.
  For the same reason the new figures fail only a workload that names them under `[require]`. With the change, four workloads gave the same value for every old key of the JSON but the wall time, and 1,500 small seeds the same totals.
- **Other traffic is real packets in the queue,** in Poisson bursts. A lower speed would have been cheaper, but has no jitter and no drops, which are what mislead a controller. A test checks the mean wait against M/D/1.
  It does not back off, so the lab still cannot show a bus starved by TCP, or starving it.
- **A full link follows from the file.** If it were measured, a bus that filled a link would earn the looser bound by doing so. A third is where the feeds and a catch-up at their speed, each at 1.5 times the bare load, fill a link.
- **Trouble and what follows it are judged apart.** One histogram from the first fault on would dilute a short harm, and one of the impairments alone would miss a catch-up that outlasts them.
- **Usual comes only from before the first trouble,** since a bus that never recovers would otherwise set its own standard.

## Wrong guesses

- A link that others fill was reckoned to leave the bus a thousandth. Of a 40G uplink that is 40 Mbit/s, more than the load in the first test.
- Desks were left untimed if their link was ever too full, so two seconds of other traffic hid a whole site for the whole run. Only what lasts counts now.
- A narrow way back was not a full link, because physics looks only in the direction that data takes.
- We asked for 10,000 usual messages. `bad-day` has one calm second, so at a hundredth of its rate no desk had a usual tail. The slowest of 3,000 now stands for it.
- **The rule fired with nothing wrong.** With 150 desks at 1% loss, and one of them harmlessly down, 6 to 10 others went from 1.1 ms to 13 or more on each of three seeds. Among some 15,000 messages, one slow repair
  is a thousandth. A desk with under 200,000 is now let off a tail no longer than the slowest calm message among its neighbours, if together they keep the rule. That world now passes on five seeds of five, and `narrow-site` still fails.

## What they show of the recovery of f6e956b

Simulated.

| Workload | Found |
|---|---|
| `narrow-site` | Its 40 narrow desks have a p99.9 of 14.6 ms. The 10 at the centre, which share no narrow link, all break isolation: 15.1 ms at the worst, from a usual 1.1 |
| `congested-port`, `--rate-div 100 --desk-div 20` | The longest freeze is in the start, at 87 ms, against 76 later |
| `swarm`, seeds 0 to 1,499 | Isolation is kept in all 706 that try it. Such small worlds seldom have enough messages for more than the 250 ms |
| `swarm --narrow`, seeds 0 to 29 | It is broken in 5 of the 20 that pass |

## Still hidden

- Physics does not weigh the way back, so it calls a workload feasible however thin that is.
- Where a publisher's link is narrow throughout, `catch_up_s` leaves that publisher out, and can read 0. The narrow pairs' freeze still shows the wait of bystanders.
- A fault that narrows an already narrow link beyond the bare load, however briefly, excuses every loss behind it from `needless_loss`. `narrow` still counts those outside the fault.
