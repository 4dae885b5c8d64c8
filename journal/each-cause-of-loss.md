# Each cause of loss, and what has been tried

The open losses and freezes have [eight root causes](#every-cause-and-its-attempt). Some cases of each are *ordinary*, which means default settings at a usual site, and the rest are exotic.
The aim was to cure the ordinary ones, and to give each of the others one real attempt, with no special case for one scene. This page has five such attempts, and then a list of all.

None of the five ships. Their switches are in commit d08f247e, on top of db656932. Figures are simulated unless they say otherwise, and come from few seeds, so only large differences count.

## A queue of three packets

[Slowing catch-up](stalls-and-bad-cables.md#a-queue-of-three-packets-which-is-not-cured) had not helped. But the pacer lets 12,000 bytes go at once, and a lane's repairs 3,000, into a queue of 4,096. So we cut those bursts in congestion mode.

| | As it is | Pacer's burst of 3,000 bytes | 1,500, and repairs one at a time |
|---|---|---|---|
| A new load: longest freeze in six seeds, ms | 459, 533, 189, 213, 912, 805 | 459, 427, 189, 211, 912, 799 | 416, 366, 259, 162, 831, 779 |
| 82 desks on lossy links (harsh world 70037): lost at healthy desks in four seeds | 1,811, 10,510, 19,216, 12,918 | Not finished | 8,154, 10,769, 7,548, 36,978 |

The freeze falls by a tenth, and the loss does not fall. A new load overflows the queue before congestion mode begins. In the crowd, unicast for many desks reaches the link unpaced as a whole, which is probably what holds that state.

## Small reorder buffers

Four desks with 1,400 KiB are cut off for 2 s of a 3 s window, behind a link with 0.9 of a feed to spare. The figures are the messages lost in four seeds.

| | During the fault and the recovery | Afterwards |
|---|---|---|
| As it is | 6,060, 569, 1,425, 2,550 | 6,183, 0, 0, 31 |
| A stream may take 4 times the free room, in place of 31 | 6,381, 2,009, 1,418, 3,114 | 5,571, 968, 0, 215 |
| A catch-up rate of at least 0.8 while the buffer is half full and no queue stands | 2,437, 487, 1,854, 1,400 | 0, 390, 0, 0 |

The floor cuts the loss by three fifths, but cures no seed. It was chosen knowing the link's room. Behind a policer or a short queue, where no queue ever stands, it would overflow the link for every neighbour, so it was rejected.

With 64 KiB, large messages and a short window, 2 seeds of 24 lose messages. Letting the buffer borrow for 48 round trips in place of 6 changed nothing in any seed, since large messages already borrow all that there is.

## Two unequal LANs

The LAN of 100 Mbit/s fails in its switch during a flood, and that of 10 Mbit/s must resend all that went into it meanwhile. So the loss depends on how soon the publisher notices. These are real runs of `a-paused-desk-makes-a-dead-lan-cost-another-messages` with `FAULT=lan`.

| Paths are reviewed every | Lost of 20,000 |
|---|---|
| 100 ms, as it is | 791, 801 |
| 50 ms | 0, 0 |
| 25 ms | 0, 0, 0 |

**So this loss can be saved,** where we had estimated that the slow LAN could not carry it. The trial shortens every time of the two-LAN layer together, though. A peer then counts as silent after 100 ms, which is less than the 150 ms between some publishers' heartbeats,
and a burst of loss of 150 ms proves a path bad. The cure is to go by datagrams and not by time: a LAN that has missed hundreds in a row which the other has brought is down. That is not built.

## Very slow routers

Forty publishers' first heartbeats, ten a second each, take a router 7 ms each until their trees stand. That is 2.8 times what it can do, so the beats must be at least 280 ms apart.

| Between the heartbeats of a routed publisher's start | The expected failure | Of the other 35 tests with routers |
|---|---|---|
| 100 ms, as it is | Shows | All pass |
| 200 ms | Shows | 5 fail |
| 300 ms | **Cured** | 8 fail |

The arithmetic holds. But `Behind` is due after 250 ms without news, so at 300 ms a new routed publisher raises false alarms on a sound network, and one test even saw `Deaf`.
Beats could be slowed only in a large crowd that is holding its messages back, whose topics are behind anyway. That would be a rule for one scene, and source-specific multicast has no such problem.

## A stall behind one link, which freezes other links

This case is ordinary, and **its test still fails** (`desks_on_other_links_hardly_notice_that_stall`). After an outage of 150 ms, 180 desks' repairs fill their link, and their reports put every publisher into congestion mode within 0.15 s.
There a message may wait 50 ms for its packet, and a lost one up to 50 ms more before it is asked for. So no desk can keep the test's limit of 50 ms once that mode has begun.

Desks that made no report for 0.6 s after an outage shortened the longest freeze from 231 ms to 181 (one seed). A link that really is too full would wait that much longer for help.
A cure needs separate lanes for the congested link, so that one linger does not serve all.

## Every cause, and its attempt

Ordinary cases are in bold. [The known issues](../docs/known-issues.md) say what is still open.

| Root cause | Case | Where the attempt is recorded |
|---|---|---|
| Cores are full | **Collapse under a load that the machine can carry** | [The collapse under load](collapse-under-load.md) |
| | **Many machines** | [Overload that spreads](overload-that-spreads.md) |
| | **A busy or overloaded desk, ten stalled applications, a LAN that fails at full load** | [A desk that is behind](a-desk-that-is-behind.md) |
| | A desk that is stopped again and again | [Sleeps that outlast the socket](bugs/a-sleep-outlasts-the-socket.md), [one poll a second](bugs/desk-that-polls-once-a-second.md) |
| Stalls pass for a full link | **The 50 ms tail** | [Linger steps](linger-steps.md) |
| | **A publisher that keeps stopping** | [Stalls and bad cables](stalls-and-bad-cables.md#busy-cores) |
| | A starved publisher with desks on unicast fallback | [Its own entry](bugs/a-starved-publisher-passes-for-a-queue.md) |
| | A tunnel whose delay swings | [Its own entry](bugs/unsteady-tunnel-splits-for-all.md) |
| One linger or table serves all | **Others' trouble freezes a healthy desk** | [Above](#a-stall-behind-one-link-which-freezes-other-links), and [refused repairs](bugs/lossy-desks-fill-anothers-link.md) |
| | Shapers | [Its own entry](bugs/a-shaper-passes-for-a-wide-link.md) |
| | A full table in a switch | [Its own entry](bugs/full-table-floods.md) |
| | A crowd behind a narrow link | [Desks behind one link](behind-one-link.md) |
| Loss with no delay | **Loss that goes on after a fault** | [Bad cables](stalls-and-bad-cables.md#bad-cables), [the crawl after heavy loss](bugs/catch-up-crawls-after-heavy-loss.md) |
| | Policers | [A crowd behind a policer](policed-publishers.md) |
| | A queue of three packets | [Above](#a-queue-of-three-packets) |
| | Heavy loss with a short window or large messages | [Fetching when hard pressed](hard-pressed.md), [a slow climb](bugs/a-lease-climbs-too-slowly-for-a-short-window.md) |
| The backlog cannot be fetched in time | Staying a window behind | [Giving up a backlog](giving-up-a-backlog.md) |
| | Small reorder buffers | [Above](#small-reorder-buffers) |
| | A nearly full link with a crowd | [A floor for catch-up](a-floor-for-catch-up.md), [overload that spreads](overload-that-spreads.md#a-publishers-own-full-link) |
| The publisher's own link or death | Floods of slow links or bridges | [The publisher's own queue](own-queue.md), [links that give no reports](bugs/links-that-give-no-reports.md) |
| | Unequal LANs | [Above](#two-unequal-lans) |
| | Unicast fallback beside a late feed | [Its own entry](bugs/backlogs-and-copies-hold-back-a-feed.md) |
| | Narrow desks that slow a backlog | [A publisher's backlog](backlog-speed.md) |
| Slow first contact | No multicast, and an early crash | [A starved publisher](bugs/a-starved-publisher-passes-for-a-queue.md), [a slow climb](bugs/a-lease-climbs-too-slowly-for-a-short-window.md) |
| | Slow routers | [Above](#very-slow-routers) |
| | A lossy tunnel | [Its own entry](bugs/starts-behind-a-long-lossy-tunnel.md) |
| | A queue or an answer of half a window | [A deep queue](bugs/a-deep-queue-passes-for-a-recording.md), [a slow publisher](bugs/a-slow-publisher-is-never-followed.md) |
| The host | **Ticks that overflow a stock socket** | [Stalls and bad cables](stalls-and-bad-cables.md#ticks-and-a-stock-socket), [a desk that is behind](a-desk-that-is-behind.md#older-losses-run-again) |
| | **Over 1,024 desks on a subnet** | [The neighbour table](neighbour-table.md) |
| | Python that reads one list for a window | [Its own entry](bugs/pythons-list-edits-itself.md) |
| | A `max_datagram` that is too long | [The path's MTU](path-mtu.md) |
