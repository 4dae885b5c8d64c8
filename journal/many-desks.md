# A calm desk says little, and a late one says no more

The other half of the control plane is [its cost for each topic](control-plane.md).

## The problem

`lineside-lab run workloads/peak.toml --net multicast --rate-div 1000` lost 69 to 81% with 1,080 real subscribers on 32 cores. [Three small mends](control-plane.md#many-desks) changed nothing at that size.

## Method, and its limits

Real processes on six cores, with all 40 publishers and 13, 80 or 200 subscribers, 40 to a rack. Packets were counted by kind at each system call, and time was sampled with `perf`.
**The hypervisor stole 10 to 55% of those cores in every run,** and the other cores were full. So counts are firm, times are several times too long. Each row is one run.

## What was found, and what was done

| Found | Done |
|---|---|
| A desk sends each publisher a hello a second: 43,000 in all, and as many answers | A calm desk announces a pause. A publisher gets about 50 reports a second, and trouble is reported within about one |
| Late desks sent 90 hellos, 90 knocks and 30 fetches a second, and reminded the switches | One token bucket for each desk pays for all repeats, knocks and reminders. The whole bus has 10,000 a second, and data earns more |
| A publisher that runs in bouts answers an old knock just after a heartbeat. The desk took the next silence for a lack of multicast, asked for copies, and left and joined every lane | A greeting counts only if a heartbeat must have been lost before it |
| A send during which the thread lost its core passed for a slow link, and cut the next batch to one or two. A publisher then read 128 datagrams for each that it sent: 4 to 40 welcomes a second, of 200 hellos | Batches are cut only when the link has been full |
| **Each join goes through every netlink listener on the machine,** in any namespace, under the kernel's one lock for networks. Every process had one, to watch addresses. With 1,120 a join took 51 µs, against 17 (median of five). The start has 188,000 | From Linux 6.9 addresses are listed each second, which takes no lock there |
| A desk compiled 30 to 60 socket filters a second while maps moved, on the thread that reads | The joiner compiles them, and only the latest |
| Maps were made before the neighbours were known, and thin feeds merged and split. With 13 desks each left 300 groups in the first two seconds. Each leave draws queries that a whole rack reads | A crowd's first map waits, and a thin feed's stands and never merges |
| A publisher woke 230 to 300 times a second for the others' heartbeats | Among twelve or more it reads them when it is awake anyway: 23 to 28 times |
| Every desk is always runnable on a crowded machine, so publishers get no more of it than a desk | A desk whose wake-ups are mostly late naps for up to 20 ms |
| An idle desk woke 600 times a second, read each list three times, and went through every epoch in some twenty passes each 25 ms | It naps (61 wake-ups), skips a list that repeats, reviews each 95 ms, and takes in the long dead once a second |

The changes were measured only together, and without those to the batch, the netlink listener, fetches and reminders:

| 80 subscribers, 6 s | Lost of about 195,000 | Broken promises | Longest freeze |
|---|---|---|---|
| Before, two runs | 76,766 and 36,321 | 31,140 and 10,844 | for good |
| After, between those two, with less stolen | 0 | 0 | 7.4 s |

**With 200 subscribers on the same starved cores it still collapsed,** and lost 71% where it had lost 88%. Its desks then kept to their ration.

**At full size on 32 quiet cores an early form still collapsed:** 46 to 54% was lost in three runs, with 36 reports a second and the longer wait for a first map (see below), where f6e956b lost 72% in one. Those runs had 32 to 467 findings in the row of old screens, and were not profiled.

The probe `dead-epochs` passes: 1.4% of a core, then 1.5 and 1.7 after each 400 crashes (one run, busy cores).

## Traced again, and not cured

| Full size, 32 cores, three runs each | Lost | False alarms | Open notices for living publishers, and other early ones | Seconds that the cores waited for their host |
|---|---|---|---|---|
| 10218a1d, with all of the above | 20, 21, 21% | 193, 151, 256 | 5,091, 5,963, 5,426 | 4, 8, 0 |
| 9d0ea3b7, with patient witnesses and an hour's other changes | 57, 43, 23% | 49, 336, 205 | 4,884, 4,625, 4,441 | 177, 27, 1 |

The two rows were not run in turn, nor in one virtual machine. The two bad runs had cores taken from them, and desks that subscribed late. That they are no regression is likely, and not shown.
In the first row all cores were full: about 55% in user code, 15% in system calls and 30% in the network's interrupts.

A copy with 216 subscribers on six cores, for 12 s, was counted by kind of packet and sampled with `perf`. It is not quite proportional: a desk has five times the ration, and a publisher a fifth of the desks.

- **Every process is always runnable, so a publisher gets what a desk does:** 22 ms a second, in 5 to 15 turns. A unicast costs it about 35 µs and a multicast 100, by a rough fit. Five answers for each of 1,080 desks then take longer than the window. The losses that were looked at were first messages.
- **Half of a late publisher's packets were hellos to the other publishers, and answers to theirs.** With eight unanswered it told desks that a living one had ended.
- **Heartbeats are the largest cost in a desk's own code:** a sixth of all busy time, though only seven a second went out. Each goes through its 50 streams several times, wanted or not. Surveys of topics that are behind take half as much.

| Tried on the copy, one run each | Lost of 1.1 million | |
|---|---|---|
| Nothing, in a slower build | 85,517 | 95 hellos a second from each publisher. A release build lost 50,535 in a run of 20 s |
| One of twelve or more publishers waits eight times its own lateness longer, up to 1 s, before it asks another | 1,904 | 7 hellos a second. **Kept,** for that count. Such a witness can take 9 s longer to tell of an end. It has no test of its own |
| That, with naps of up to 100 ms at desks that wait for a core, and no probes that are 20 ms late | 34,209 | Desks used as much time as before. One that never empties its socket never naps. Not kept |
| That, with thin debts paid at once by a late publisher | 62,813 | Many desks had not yet been told where to begin. Not kept |

**The first guess, that the witnesses were the collapse, was wrong.** The good run had made most of its joins before the feeds began, and the other three had not. The start decides more than any of these changes.

### Idle cost

`idle.toml --desk-div 80` at b93d1ad1, on six quiet cores, by the scheduler's account of each process over 10 s after the start. One run, with the test network's interrupts. **The aim of 0.3% is missed.**

| | Of a core: median, and range | Wake-ups a second |
|---|---|---|
| A desk that follows 40 publishers | 1.24%, 1.20 to 1.27 | 69 |
| A publisher | 1.06%, 1.00 to 1.15 | 28 |

### Plain loads

One real run of each at b93d1ad1. Tight loops on a wide and a narrow link lost nothing. So did 100,000 topics, whose longest wait was 140 ms.
With a stock socket buffer, ticks of 60,000 messages still waited 448 ms. The run at 800,000 messages a second proved nothing: its control was 4.9 s late too.

## The old screens

That row of the report counts three kinds of finding. All that the scaled runs gave were false *alarms*. None was a topic that was current while it lacked a message, or an age that was too young. So were all 1,190 in the six full-size runs above.
Those runs also had 0 to 40 notices with a wrong range, and over 10,000 in the two worst. The few that were read reached up to 0.4 s before the subscription.

- A publisher that was starved for 400 ms before the feeds began was called silent. That is true, and the checker has no late message to excuse it by.
- A `Blackout` was told when a publisher that had started late answered before its elders did. The desk now waits 2.5 s for an elder that it hears. In a collapse that can still be too short.

## Rejected

- **Answers by multicast.** A thousand echoes of 16 bytes are 14 packets, for every desk from every publisher: 600,000 deliveries in place of 43,000. A token cannot be multicast either.
  Nor would it spare the neighbour table, since a desk's own ARP request makes its entry. **So a publisher that starts among over 1,024 desks on its subnet still needs a larger table.**
- **A port for heartbeats,** so that they need not wake a desk. Behind a firewall that knows only the old port, `get` would find no publisher, which is a wrong answer.
  Two sockets on one port need a filter, whose drops Linux counts as UDP receive errors. So a desk that has messages and a free core is still woken by heartbeats. An idle one naps only as long as its socket would hold a burst, which is 1.7 ms with a stock `rmem_max`.
- **Fewer heartbeats.** At 100 ms and 1% loss, two are lost running 43 times a second over the centre, and each is a false `Behind` unless the desk can ask for another. Eight waits that count in heartbeats would have to follow. It was not built.
- **Taking every large bus for 500 desks** until its publishers have counted them. A lone desk beyond a slow router then found too few of 40 publishers in time.
- **Holding back a first report until there are lanes.** First maps are made from interests, so it waits only for names.
- **A first map that always waits 250 ms after the last birth.** With 20 feeds born in one instant, desks on 3 Mbit/s ports then lost 30 and 55% in two seeds, and nothing without the wait (simulated). **Why was not traced.** The wait is now as long as the births took, so a staggered start may still meet that.
- **36 reports a second,** which makes 72 desks a crowd. At 87 desks one seed of `parting.toml` then had 411 NAKs in a second, where its test allows 400. Over eight seeds the mean was 303, against 299 with no pauses, so that was chance. At 50, nothing changes under 100 desks.
- **The same rules on small buses.** Eight thin feeds behind shapers do gain by merging, and froze desks for 3.6 s without it (simulated).
- **Passing over a repeated list with no more ado.** The first messages after it then seemed spread over a second, the desk fetched too slowly, and a found world lost 372 messages. Rates are now brought up to the last list that was passed over.

## What is left

- A late publisher answers each repeat of a request. It could read its socket dry, and answer only the last.
- A heartbeat costs a desk time for streams that it does not want, and that have not moved.
- A desk still gets about 2,400 packets a second for 420 messages: a third are heartbeats, and over a third probes.
- A start still takes three or four exchanges for each pair.
