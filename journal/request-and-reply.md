# Request and reply

## The problem

A trial built commands from two topics, one each way. With the interlocking cut off, a command timed out at 2 s and was carried out at 6.4 s. A restart with a rewind set five routes again.
Each desk had to be a publisher, which cost every other desk 42 packets a second, and whose death greyed unrelated screens for 10 s.

## The options

Only the chosen design was built. The others were rejected on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where requests arrive | A socket and thread of the server's own, at one of the publishers' ports | *The publisher's socket* needs no second port, but one thread would read a flood and send live data. *TCP* does not use two LANs or the bus's envelope, and a lost segment costs a short request at least a tail-loss probe |
| How callers find servers | Offers on the bus's last group, and knocks for `peers` | *A section in heartbeats* makes each caller read all heartbeats, 800 a second with 40 publishers, and gives only one LAN's port. *A multicast question* would make desks senders of multicast, which `sources` and routed networks rule out |
| At most once | Sessions with 256 numbered slots, as in NFSv4.1 | *A cache of request ids* has no room to remember a refusal when it is full, so a late copy could be accepted after `NotDelivered`. *Stateless tickets* save the first round trip, but cannot tell a forgotten request from one that never came |
| The deadline | In the server's uptime, from its latest answer, at four fifths of the time left | *Wall clocks* disagree. *A time to live* does not count time in a socket or on the way. *Asking the caller again at the handover* would also cover most of a frozen clock, but doubles the packets and makes `receive` wait for the network |
| Two servers | Refuse, unless they are members of one feed | *The first to answer* would send some commands to a trainee's test server |
| Members | The first by name that is level with its source | *An election* needs a majority, and a feed of two has none. *Trying the next after silence* breaks at most once |

The allowance for drift looks large. It was first going to be a few parts in a thousand, but `CLOCK_BOOTTIME` is slewed by the time service, which Linux allows a tenth. The same margin lets the notice of an expiry arrive before the caller's deadline, so that a slow application gives `NotDelivered` and not `Unknown`.

The protocol's core gained one kind of packet that it does not read, and one call that gives a member's standing.

## Checking it

`lab/lineside-calls` has ten rules, which judge only what applications saw. They hold in 10,000 simulated worlds, with 19 million calls: 3.0 million replies, 9.2 million refusals, 1.0 million unknown, and the rest cancelled or lost with their callers.
Each rule was seen to fire on a spoilt build, in the 400 worlds that the tests run:

| Spoilt so that | Rules that fired |
|---|---|
| A copy of a finished request is new | `AtMostOnce`, `AnswerIsFinal` |
| There is no allowance for drift | `InTime`, `AnswerIsFinal` |
| The handover does not look at the clock | `InTime`, `Entitled` |
| A lapsed member takes requests; or a caller ignores its list | `Entitled` |
| Silence counts as a refusal | `NotDeliveredIsCertain` |
| A forgotten session ends a call at once | `AnswerIsFinal` |
| Any ticket of the slot is believed | `TrueReply`, `AtMostOnce`, `NotDeliveredIsCertain` |
| A body is whole at its last piece | `AsSent`, `TrueReply` |
| A call is dropped at its deadline | `OneAnswer` |
| The lowest run is asked | `RightServer` |
| A session follows any address; or a hello is not padded | `NoAmplifier` |
| A session's id is used again | **None.** It needs a cut of over 10 s within one call, so `a_request_that_outlives_its_session_is_not_handed_over_again` scripts that |

`lineside-callers faults` holds real processes to the same rules, but for those about amplifying, who is asked and answering by the deadline. Four runs of 150 kills, pauses and cuts, with and without a key and a second LAN, broke none.

Two faults were found, both in the choice of server:

- In 21 of the first 10,000 worlds a calm call had the wrong answer by the rule for who is asked. In those that were traced, on a path of 80 ms, a rival that had never been greeted needed two round trips and was given time for one. Its first answer now restarts the wait.
- On real processes, 7 of 33,000 calls were refused as ambiguous, though no two servers of one name ever ran together. The first guess was that an answer which is read late makes a dead server look alive beside its successor. It can, so two servers are now rivals only if each has answered something that was sent after the other was first heard. But the rate only fell to 125 in 950,000. The rest were short calls whose time ran out while that was still in doubt, and which now say `no_server`.

## Speed

All figures are of real processes in network namespaces, on a virtual machine whose other cores were fully loaded, so tails are pessimistic. The command is `lineside-callers speed`, on 8 cores, with requests of 100 bytes. Each row is one run of 3 s unless it says otherwise.

| Build | 200 callers, as fast as they can | 8 callers, 256 at a time | Live messages' p99 under a flood of 64 KiB replies on 100 Mbit/s |
|---|---|---|---|
| One fair lock over the state machine and the link | 10,300 a second | 6,100 a second | 145 ms |
| Separate locks, and the application leaves sending to the thread while requests wait. Polls back off by 2 and not 1.5. At most 32 KiB in the host's queue | 35,600 | 39,300 | 7.1 ms |

The three changes were measured together. The last column is the queue's limit alone, since the link was the bottleneck there. With no flood that p99 is 5.9 ms, which is the time that a packet waits to fill.
The fair lock gave the application one call for each batch of polls that the thread answered, and the longer it took, the more polls came. A limit on the server's rate was not enough to protect live data, since no default suits every link.

With two of the cores kept for the server's host, as the command now does:

| Case | Replies a second | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 200 callers, as fast as they can | 58,200 | 3.0 ms | 6.1 ms | 11 ms |
| 200 callers, 1% loss each way, three runs of 8 s | 20,000 | 0.5 ms | 2.1, 5.4 and 8.9 ms | 14 to 23 ms |

And with all cores shared, and 1% loss each way:

| Case | Replies a second | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 8 callers | 2,000 | 0.4 ms | 1.6 ms | 1.8 ms |
| 200 callers, 8 s | 10,000 | 0.4 ms | 1.6 ms | 2.8 ms |
| 20 callers, 8 s | 20,000 | 0.5 ms | 1.7 ms | 2.6 ms |
| 200 callers, three runs | 20,000 | 0.6 ms | 16, 16 and 21 ms | 27 to 38 ms |

So each target is met by itself: a p99 under 5 ms at 1% loss, and 20,000 requests a second from 200 callers. **Both at once were met in one run of three,** with the callers' 400 threads on six cores.

One caller and one server in the same language, on the loopback interface, with no loss, in builds with debug assertions. The server echoes. Each cell is p50 and p99, in ms:

| | 100 bytes, 2,000 calls | 64 KiB, 200 calls |
|---|---|---|
| C | 0.23, 0.43 | 0.95, 1.3 |
| Python | 0.26, 0.50 | 1.1, 1.6 |
| Python's asyncio, as the caller | 0.33, 0.69 | 1.2, 3.6 |
| Java | 0.27, 0.63 | 1.3, 2.2 |
| `lineside request`, one run | 264, of which 250 is a new caller's listening | |

## What is left

- A server whose clock stops, in a frozen virtual machine, can hand over late. [The manual](../docs/requests.md#what-is-promised) says so.
- A flood of long replies is held to the server's budget, so many end as `Unknown`: the server cannot know how long a reply will be when it accepts the request.
- On an unrouted bus the offers' group is also the shadow of the last lane. A caller would receive any catch-up that goes there.
