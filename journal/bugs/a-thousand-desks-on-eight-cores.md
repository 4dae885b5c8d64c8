# With all 1,080 desks on one starved machine, the bus collapses and some notices are wrong

Status: open

**How it shows.** One run of `lineside-lab run workloads/peak.toml --rate-div 10000`, at b0d63e6: 1,120 real processes on kernel multicast and 8 cores, of whose time about a third was stolen. One desk spent 96% of the run waiting for a core,
14 publishers opened late, and 209 desks subscribed up to 36 s late. Of 792,095 deliveries 712,023 were lost. The checker counted 246,123 gaps that were untold, told late or named twice, 2,110 notices that came too soon, and **277 messages out of order or repeated.**

**Cause.** The machine cannot carry even the heartbeats and reports, which are 900,000 packets to read in a second whatever the rate. Desks then took living publishers for dead, and gave open notices.

**The 277 were the checker's mistake.** It called anything out of order that followed an open notice which no fault explained, though such a stream rightly goes on when its publisher is heard again.
It now follows the stream, and says `Resumed` if it goes on in order, and `Order` only if it does not. The first run's record is gone, so it was starved again on purpose, with real processes on 2 cores:

| Desks | `Unsettled` | `Late` | `EarlyNotice` | `Resumed` | `WrongRange` | `Order`, `Duplicate`, `SilentGap` |
|---|---|---|---|---|---|---|
| A third | 46,783 | 16,272 | 7,314 | 0 | 0 | 0 |
| Half | 98,835 | 30,738 | 10,230 | 303 | 1, which began 0.285 s before its subscription | 0 |

**Test.** Of the order: `streams_that_go_on_from_an_open_notice_stay_in_order_and_whole`, on the fake clock. In 4,000 more seeds 8,721 streams went on, all in order and whole.
`disorder_after_an_early_open_notice_is_told_from_resumption` shows that the checker sees the difference. `desks_that_cannot_even_read_the_heartbeats_are_told_in_time` has the late and missing notices in the simulator, and is expected to fail.
In d4dd6403, a desk that never empties its socket asks by unicast what has left the window. In a like world, unsettled debts fell from about 320 to 78, and late ones from about 1,290 to 1,029. But it delivered 357 messages and not 1,119, so that was not kept (simulated, one draw).

**Since.** [Lateness no longer breeds requests,](../many-desks.md) and joins and the start cost less. A machine that cannot carry the heartbeats still collapses.

**In the simulator those notices are late, and none is missing.** That test's run ends at 14 s, with some 315 debts unsettled. Given longer, every one is paid or named by 23 s, though the overload goes on, and no rule but `Late` breaks
(three seeds, with a stock socket buffer and a large one). `desks_that_never_empty_their_sockets_have_every_gap_named_in_the_end` holds that. [Real processes still leave some unsettled](requests-queue-at-a-starved-publisher.md#on-two-cores).
