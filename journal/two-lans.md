# Two LANs

**Problem.** With a card on each of two networks and one dead, a desk froze for 14 s and lost 4,038 messages (real processes). The bus used one interface. Recovery was being replaced at the time, so the cure could use nothing of it.

## Choices

None of the rivals below was built, so they have reasons and no numbers.

| Question | Chosen | Rivals |
|---|---|---|
| Where | A layer under the protocol | Two publishers give two epochs. A bond detects and switches, and sees only its own cable |
| What is a copy | The same bytes, by a hash | A window of counters needs one for each group, and with no key one forged number suppresses a real datagram |
| Identity | The sender's choice, in a 24-byte label | The receiver's choice fails, since publishers pass each other's addresses to desks |
| The key | Seal once, label as associated data, copy dropped unopened | A seal for each LAN doubles the cipher's work at both ends |
| Loss | What only the other LAN brought | Gaps in a sequence count every join and leave |
| The way out | Ten questions a second to one publisher | Reports come once a second, too seldom to tell a dead path from 1% loss in that time |

## Wrong guesses

- **"Just take the first copy."** With 30% loss on the quicker LAN the protocol saw gaps that the other filled microseconds later. Now that LAN's copies wait for the measured skew. A sequence for each group would not do, since a packet on one lane can show a loss on another.
- **"A datagram is sent once either LAN has it."** Two equally full links then each lost what the other took, so there was no spare. Now it waits for one link while the other still has a queue. It also needed a last try, for a thread that had been descheduled: 2 runs of 6 on two busy cores showed gaps without it.
- **"Tell an outage from random loss by the last eight datagrams."** After a flap the alarm stood for over 3 s. Now any alarm clears quickly once, and slowly after a relapse.
- **"The querier will bring a LAN back."** The outside check found a path still dead 3.5 s after its switch port came up. The switch had forgotten the groups, and the protocol, missing nothing, did not remind it. Now a desk reports its groups on a LAN that brings answers and no multicast.
- **A label is a way round the token.** With no key, a host could earn another address's token. A publisher on one LAN now believes only its subnet's labels.

## Figures

Simulated at full size, on the new recovery at 869c0075: see [availability](../docs/availability.md#what-it-costs). The run lasted 2.5 s, and every publisher was at the cheapest price as it ended. It was not repeated with one LAN.

**A full desk on real processes failed.** A quarter of its load passed. On six cores, with the old recovery, one LAN and no loss, the desk took 0.45 of a core and p99.9 was already 140 ms. With two LANs it took 0.80, and messages were 2 s late:
each of two publishers had a full thread, since a send on a veth also pays for the bridge. Eight publishers filled all six cores, and four did too on the new recovery. Those runs had false lag or loss alarms, and with eight publishers and faults the desk lost 7,268 messages.
Two of the six cores were also found full during a light scene, so other work may have shared them. It needs more cores.

### A second try, at f6226d24

The hypervisor took 12 to 31% of the six cores' time, so these runs show costs, and say little of latency.

| A quarter of a full desk, three runs each in turn | The desk's cores | A publisher's | p99.9 |
|---|---|---|---|
| One LAN | 0.19, 0.19, 0.20 | 0.29, 0.27, 0.29 | 68, 96, 54 ms |
| Two | 0.27, 0.29, 0.28 | 0.33, 0.34, 0.33 | 192, 273, 201 ms |

Nothing was lost, but one run on two LANs froze for 361 ms, and one more with each fault of the first LAN for 624 ms. At full load, one LAN was 1.6 s late in a run of 4 s. Two longer runs on one LAN, and all four on two, fell so far behind that they did not finish.
On two, `sendmmsg` took 40% of the six cores, half of it in the bridges, and the kernel's receiving thread filled one core. Packets were full. Sending a lane's packets as trains is the next thing to try, on a quiet machine.

## Checked by someone else

Real: `pub`, `sub`, `put` and `get` on four hosts and two bridges without snooping, at 200 to 5,000 messages a second, on busy cores. About 25 scenes, most of them once, with each message's number checked against its payload.
They had LANs that were down at the start, readdressed, full, blocked, flapping or dead for different hosts, reused addresses, crossed orders, one-LAN desks, one subnet, keys, pauses, restarts, `peers` and `sources`.
While a desk had one LAN that worked both ways, nothing was lost or repeated.

| Found | Cause | Outcome |
|---|---|---|
| No `PathDown` for a dead way out | The desk asked a publisher that it does not follow, and events name only those that it does | It prefers one that it follows |
| A false `outbound` that stood, after a publisher restarted with a LAN that it had lacked | Knocks for the old life reached the new one by one LAN, and were measured | What is sent to a silent publisher is not measured |
| Of two equal full links, one was denied a few datagrams: 8 runs of 120 of `a_publisher_waits_for_its_links_when_both_are_full` | A thread that is held up within a batch gives one link a head start | The other may make that up, to 20 ms. Counting only delays while sending left 1 of 400. With those while sleeping, 0 of 600 |
| That test still sees a gap in 7 runs of 248, beside all the other tests on overloaded cores | In all seven the labels' numbers went backwards on a LAN, and no send had failed. So the test network reorders | The tests keep the publisher's thread on one CPU |
| With each LAN dead in a different direction, a running desk began to lose messages after 30 s, with notices. A new one got none | ARP needs both directions of one LAN | Stated. Answering at a claimed address would not help |
| Bridged LANs give false alarms, and one failure froze a desk for 1.3 s | Each copy comes by both cards. `doctor` fails, but blames a cable | Stated |
| A warning of forgery, after a restart with another identity on the same port | Requests are sealed for the old identity | Open |
| `a_switch_that_forgot_the_desks_groups_…` failed 1 run of 8 beside the other tests, and 0 of 60 alone | Reminders stopped once any one group was back | They go on while a LAN that has failed loses anything. Beside the other tests on overloaded cores it failed 3 runs of 4 before, and 0 of 8 after |

## What it costs in each case

Simulated, with 40 publishers and 1,080 desks at 3 million messages a second for 2.5 s, and no message lost or repeated: `lineside-lab sim workloads/two-lans/peak-every-fault.toml`, on [the new recovery](#figures).

| 120 desks whose first LAN | p99.9 |
|---|---|
| Has no fault | 8.40 ms |
| Dies, flaps, lags by 20 ms, or loses either direction, 30% or only multicast | 8.34 to 8.41 ms |
| Loses 1%, as the second does | 9.16 ms, and 21.8 at the worst desk |

A publisher sends every datagram twice, and a desk reads it twice. These are real processes on six cores of one machine, at a quarter of a full desk's load, one run each: `lineside-lab run workloads/two-lans/desk-clean.toml --net multicast --rate-div 4`, and the files beside it.

| | p99 | p99.9 | The desk's cores |
|---|---|---|---|
| One LAN | 1.0 ms | 1.6 ms | 0.23 |
| Two | 2.0 ms | 4.7 ms | 0.26 |
| Two, with each fault of the first in turn | 2.4 ms | 8.2 ms | 0.33 |
| Two, with each fault of the second in turn | 4.0 ms | 30.6 ms | 0.36 |
| Two, with 1% loss on each | 2.0 ms | 6.7 ms | 0.38 |

**Those six cores carry a full desk's 423,000 messages a second on one LAN, and not on two,** since they also do the publishing and the switching. Messages were then seconds late, and the desk took 0.85 of a core against 0.49.
On fourteen idle cores nothing was lost, but with each fault of the first LAN in turn **four runs of six were late** ([the runs](new-recovery-on-real-processes.md)).
