> Superseded by [the present known issues](../docs/known-issues.md).

# The known issues at 696d5182

This is the list as it stood at that commit, with its figures. [docs/known-issues.md](../docs/known-issues.md) has the present one. [The journal](bugs/README.md) has every bug, mended or not. What no bus can do is stated in [promises.md](../docs/promises.md) and [security.md](../docs/security.md).

- **How likely** applies only under the conditions in the row. *Always* is every time, *Common* is about one time in five or more, and *Rare* is less often, or needs a coincidence. *Needs odd settings* was seen only away from the defaults. Most are estimates from a few runs.
- **Worse** marks what is known to be worse than in the last release, f6e956b. Many other rows were never compared with it.
- **Test:** a named test runs in `make test` and is expected to fail, so it turns red when its bug is mended. Scenes and probes run real processes, in [`outside/`](../outside/README.md).
- *Room* is a link's speed over what the feed needs. A *cut* is a time without network. A desk *freezes* while it waits for a missing message. `>` is the pattern for all topics. [The guide](../docs/guide.md#terms) explains desk, feed, lane, stream, epoch and window.

## Wrong answers, and gaps with no notice

| What happens, and when | How likely | Test |
|---|---|---|
| `get` can give an outdated value as live. Two publishers of different names keep one key, and one changes or deletes it while a desk is cut off for over a window. The other's earlier value is live from the cut's end until the first one's snapshot has come ([more](shared-topics.md#the-ages-checked-by-someone-else)) | Rare | None |
| A program that turns slow partway through a C array of events, or a batch from `all_at_once`, gets `Behind` only after it. At 30 ms a message, it read messages 2 s old from an array of 64, and 6 s old from one of 256. Use `lineside_next` ([more](what-a-desk-cannot-know.md#checked-by-someone-else)) | Always | None |
| A feed's member that has restarted is not stopped from reusing a retired topic name, which the guide forbids. Desks can then drop the new topic's messages **with no notice,** as they did when it began 100 ms after the retirement with the same payloads ([more](changed-tests.md#from-6b633558-to-f6306afb)) | Rare | None |
| With 1,080 desks on one machine, about 5,000 loss notices a run come too early, or say that a living publisher has ended. Up to 11,000 have a wrong range, such as messages from before the subscription. Others are late, or missing when the run ends ([more](many-desks.md#traced-again-and-not-cured)) | Always | `desks_that_cannot_even_read_the_heartbeats_…` |
| With every core full and many faults at once, a desk that returns from a long cut can show `>` as current while it lacks messages that are 10 s old, for up to 60 ms where that was traced. A notice for `>` can come twice, or for a publisher that crashed just before the desk began ([more](outside-runs.md#the-final-check)) | Common | Scene `dealt-medley` |
| **Worse.** An epoch of 34 ms on a link that reorders packets gets a loss notice for `>`, but none for its topic: 8 simulated runs of 150, and 4 with f6e956b | Rare | `swarm --promises-only --replay 1000000000033628` |

## A desk with no fault can lose messages

It gets notices for them.

| What happens, and when | How likely | Test |
|---|---|---|
| With all 1,080 desks on one machine the bus collapses, even on 32 cores at a thousandth of the peak rate. They lose 20 to 57%, and about 70% with f6e956b ([more](many-desks.md#traced-again-and-not-cured)) | Always | `desks_that_cannot_even_read_the_heartbeats_…` |
| With every core full and many faults at once, a small bus collapses too. Healthy desks lost hundreds of thousands of messages in each real run, and were up to 14 s late ([more](outside-runs.md#the-final-check)) | Always | Scene `dealt-medley` |
| **Worse.** When dozens of desks start or return together behind a link that has 1.3 times the room and carries every group, as a multicast router port does. They are up to 10 s late, and healthy ones lost 3,086 messages in one run. In another scene desks lost 25,909, and none with f6e956b ([more](outside-runs.md#the-rest-of-the-scenes-on-the-new-recovery)) | Common | Scenes `dealt-narrow-*` |
| When its packets are late by up to 40 ms or more, in order, and it also loses a twentieth of them in short outages, though no link is full, it falls seconds behind, and loses that much if a publisher crashes. On 30 machines, the desks of one that stalled fell seconds behind, and lost 4,017 messages when publishers then crashed ([more](bugs/jitter-passes-for-a-queue.md)) | Common | `desks_on_an_idle_path_with_jitter_…` |
| **Worse.** Desks without multicast are up to 2 s late as a publisher starts, and lose that much if it then crashes. f6e956b's were 0.3 s late ([more](delay-of-others-making.md#the-options)) | Common | Scene `over-budget` |
| **Worse.** When a publisher crashes before it has sent the backlog of a pause. That leaves at only about 1.5 times the feed while the publisher keeps waiting for a core, and for 3 s after a quicker try has drawn complaints. In one real run of seven, half a second was unsent 2.5 s after a pause of 2.5 s. f6e956b lost at most 4 messages there ([more](backlog-speed.md)) | Rare | Scene `twins` |
| When forty busy publishers start together behind PIM sparse-mode routers, if the routers take over 7.5 s to build their first trees, as the lab's `sparse-busy` shows, where it loses 4 to 16%, and a few notices can be 0.1 s late. Also with a short window, if each sends over 128 kB a second ([more](bugs/busy-routed-publishers-start-together.md)) | Common | `busy_publishers_that_start_together_behind_very_slow_routers_lose_nothing`, `forty_publishers_too_busy_for_one_lane_lose_nothing_as_they_start_with_a_short_window` |
| When forty publishers that are not busy start together behind slow routers, some of their first messages: 17 to 3,382 of 140,781 in four runs of `sparse-together`. The test shows a slower router ([more](routers.md#on-an-idle-machine)) | Common | `busy_publishers_that_start_together_behind_very_slow_routers_lose_nothing` |
| **Worse.** When forty publishers start together behind routers that are short of CPU. Notices can then be late too. On six cores `sparse-busy` lost up to 6% in two runs of seven ([more](many-feeds-one-speed.md)) | Common | None |
| A desk that is cut off, even for 0.3 s, while a publisher keeps its own link full for over a window, as `lineside pub < file` can ([more](bugs/a-full-link-starves-catch-up.md)) | Common | None |
| When some sixty desks share a link that is over half full, at 2% loss, and its queue holds three packets. So can forty that each want little, with 1.4 times the room ([more](bugs/thin-lanes-fill-a-shared-link.md)) | Common | `sixty_desks_behind_a_lossy_link_…` |
| Behind a link with 1.3 times the room, when neighbours there lose multicast, as the scene `tight-multicast-lost` of `make outside` has shown ([more](bugs/copies-for-one-desk-fill-its-racks-link.md)) | Rare | None |
| **Worse.** When the publishers are behind a policer, the return path is narrow and a crowd was cut off: 413 messages in one simulated workload, where f6e956b loses 13 ([more](the-third-judgement.md#what-is-worse-in-the-older-set)) | Rare | None |
| When ten applications each stall for 8 s at 423,000 messages a second, in a virtual machine that has never touched the memory that their queues grow into. That first touch takes over half of each desk's core ([more](standby-thread.md#the-same-at-a-full-load-with-a-core-for-each-desk)) | Rare | None |
| When `lineside pub < file` begins in a short outage of its own narrow link, or that link's queue sticks. `pub` then gives 1 ([more](bugs/pub-ends-well-on-a-narrow-link.md)) | Rare | None |
| A desk whose whole process is stopped again and again, each time for longer than its socket buffer lasts ([more](bugs/a-sleep-outlasts-the-socket.md)) | Rare | `desks_that_cannot_stay_for_an_answer_lose_nothing` |
| Desks that start one after another with a rewind, behind a tunnel that is also long and lossy. The test shows only their delay ([more](bugs/starts-behind-a-long-lossy-tunnel.md)) | Rare | `a_long_lossy_tunnel_costs_desks_…` |
| Without multicast, when the desks' messages need over three quarters of `unicast_budget`, or a publisher restarts several times as its load begins and then crashes ([more](bugs/peers-near-the-budget.md)) | Rare | `desks_without_multicast_lose_nothing_when_a_publisher_restarts_several_times_under_load` |
| A desk that starts while a publisher takes over half a window for each answer loses its first messages ([more](bugs/a-slow-publisher-is-never-followed.md)) | Rare | `a_publisher_that_takes_six_seconds_to_answer_costs_a_new_desk_nothing` |
| **Worse.** Behind a lossy link with a queue of three packets, after their publishers were cut off for two thirds of a window of 3 s, in most simulated runs ([more](who-gets-the-shadows.md#what-was-traded), and [its history](bugs/a-site-lags-after-its-publishers-are-cut-off.md)) | Needs odd settings | `a_site_behind_a_short_queue_gets_over_a_cut_of_its_…`, `a_site_behind_a_short_queue_often_…` |
| **Worse.** With a `held_bytes` of 64 KiB and a window of a second or less, large messages through 5% loss, in up to three simulated runs of ten ([more](bugs/random-loss-slows-catch-up.md)) | Needs odd settings | `the_smallest_hold_loses_no_large_message` |
| **Worse.** With `max_datagram` raised, behind a tunnel that is too narrow for it and whose delay swings ([more](one-datagram-size.md#a-site-that-sets-more)) | Needs odd settings | `a_tunnel_whose_delay_swings_leaves_no_desk_behind_though_…` |
| Behind a link with 1.3 times the room and a short queue, a feed that starts freezes them for 2 s, and with a window of 3 s one simulated run of 44 lost ([more](bugs/strain-floods-slow-ports.md)) | Needs odd settings | `a_small_new_load_behind_a_short_queue_with_little_room_freezes_nobody` |
| With a window of a second or less, a desk that must fetch a whole feed, as one without multicast does at first, if its path reorders packets. So can one that first meets a publisher after heavy loss, in one simulated run of 400 ([more](bugs/a-lease-climbs-too-slowly-for-a-short-window.md)) | Needs odd settings | `the_lease_of_a_desk_without_multicast_grows_in_time_on_a_path_that_reorders`, `a_lease_leaves_its_allowance_in_time_…` |

## A desk that had a fault can lose messages that could have been saved

It gets notices for them.

| What happens, and when | How likely | Test |
|---|---|---|
| **Worse.** Racks whose ports are about half full, after a cut of half the window ([more](who-gets-the-shadows.md#what-was-traded)) | Common | None |
| **Worse.** On overloaded cores, some of a crowd that was cut off: 3,618 messages in `dealt-crowd`, where f6e956b lost none, and 67,307 in `deaf-rack` ([more](delay-of-others-making.md#traced-and-not-mended)) | Common | Scene `dealt-crowd` |
| On a link that is over half full, a desk with a large backlog can stay a whole window behind. The only cure would be to give up messages that are still in the window ([more](bugs/a-hopeless-backlog-is-never-given-up.md)) | Always | `desks_that_could_never_catch_up_…` |
| **Worse.** If it lacks over half of `held_bytes` and its link is about half full, it may stay a whole window behind, and go on losing ([more](bugs/a-sick-desk-costs-its-neighbours.md)) | Common | `racks_with_small_holds_and_full_ports_…`, `desks_with_small_holds_and_few_shadows_…`, `desks_whose_holds_could_save_them_leave_the_windows_edge_after_a_cut` |
| After a cut of half the window, on an idle path with 20 ms of jitter, or with stalls of 12 ms five times a second ([more](delay-of-others-making.md#the-options)) | Common | None |
| A desk without multicast, after a cut that lasts most of a window or longer. One lost 2,048 messages in a real run, and another 878 ([more](outside-runs.md#the-final-check)) | Common | Scenes `cuts-on-copies`, `dealt-unicast` |
| On overloaded cores, a desk that comes back from a cut longer than the window fetches more slowly than messages expire, for nearly 2 s in real runs ([more](what-a-desk-cannot-know.md#what-is-no-limit)) | Common | None |
| **Worse.** Two simulated networks that f6e956b passes lose 589 and 92 messages. A third lost one, behind a narrow link at 2% loss. None was traced | Rare | `swarm --promises-only --replay` with 1000000000016059, 1000000000017055 or 713464 |
| Large messages through 5% loss, after the uplinks have been far too narrow: one simulated run in six ([more](bugs/an-empty-path-is-still-narrow.md)) | Rare | `a_backlog_of_large_messages_is_always_paid_in_time_through_loss_once_uplinks_are_wide_again` |
| With a `held_bytes` of 1 MiB behind a link with 1.3 times the room, desks that were cut off for 3 s lose thousands of later messages. f6e956b lost none, but on a wider link ([more](delay-of-others-making.md#traced-and-not-mended)) | Needs odd settings | Scene `tight-small-holds` |
| **Worse.** 30% loss at hundreds of desks, with a window under a second ([more](quick-lanes.md#what-it-costs)) | Needs odd settings | `heavy_loss_everywhere_is_mended_within_a_short_window` |
| With a window of 2 s or less, in a few small simulated networks. Most have a switch that forgets its multicast groups, and in a few a desk with no fault loses too ([more](bugs/small-worlds-that-were-not-traced.md)) | Needs odd settings | None |

## A desk can be late for the trouble of others

| What happens, and when | How likely | Test |
|---|---|---|
| **Worse.** Behind a shared link with up to twice the room, healthy desks are 0.3 to 1.6 s late while neighbours catch up or a publisher keeps crashing. f6e956b did better, though perhaps on wider links ([more](outside-runs.md#the-rest-of-the-scenes-on-the-new-recovery)) | Common | Scenes `tight-*`, `rack-*` |
| After a publisher's pause, two narrow or busy desks can keep all seconds late while it sends its backlog. If it crashes meanwhile, what it had not sent is lost, with notices ([more](bugs/a-pause-swamps-a-minority.md)) | Common | `wide_desks_are_soon_current_after_a_pause_…` |
| While others' narrow ports are congested, healthy desks that lose 3 to 6% of their packets can wait over 250 ms: up to 0.43 s in four real runs of four at 5%. A fix for lost messages made this more common ([more](bugs/lossy-desks-fill-anothers-link.md)) | Common | `refusing_repairs_on_a_strained_bus_does_not_freeze_distant_desks_on_a_lossy_network` |
| A crowd that catches up can make a switch with a full table flood, if there are fewer than two groups for each publisher. It can then lose messages too ([more](bugs/full-table-floods.md)) | Rare | `a_crowd_that_fills_its_switchs_table_…` |
| When other desks are congested on a small bus, a desk behind a token-bucket shaper can be flooded by merged lanes until it has noticed, which takes seconds if it polls seldom ([more](bugs/a-shaper-passes-for-a-wide-link.md)) | Rare | `merged_lanes_do_not_freeze_desks_behind_shapers` |
| Desks behind a tunnel can freeze a healthy one that catches up with them ([more](bugs/stuck-members-starve-a-shadow.md)) | Rare | `desks_that_start_beside_a_tunnel_…` |
| A desk that starts while others fetch a snapshot waits for them to finish, if that outgrows its `held_bytes` or expires meanwhile ([more](bugs/first-desk-waits-for-latecomers.md), [and for crowds](bugs/starting-desks-hold-each-other-up.md)) | Rare | `latecomers_that_cannot_hold_the_end_of_a_shared_snapshot_do_not_wait_long` |
| One rack's stall freezes other racks for over 50 ms ([more](bugs/a-large-bus-collapses-with-no-fault.md)) | Common | `desks_on_other_links_hardly_notice_that_stall` |

## Other delays, costs and false alarms

| What happens, and when | How likely | Test |
|---|---|---|
| **Worse.** If two publishers disagree about a key and the one that put it last dies, the key stays disputed, and so not live, until the other puts it again. So it does if their puts were within about 3 ms. f6e956b gave the survivor's value, even if older ([more](shared-topics.md#an-age-for-each-key-in-a-snapshot)) | Always | None |
| **Worse.** On busy cores, a publisher's backlog leaves slowly after a pause. Desks were up to 3 s late and maps 5 s stale, and a map can still be called `Stale` once it is nearly level ([more](outside-runs.md#the-final-check)) | Common | Scenes `dealt-state`, `long-pause-busy` |
| **Worse.** One publisher sends at most two thirds of what f6e956b's does, and large messages cost it 1.7 times the CPU. Subscribers use 1.2 to 1.6 times the CPU. A thin feed to 200 desks at 1% loss takes over twice the bytes ([more](against-aeron.md)) | Always | None |
| On two LANs at a full desk's load, with publishers' cores nearly full and one LAN failing, the desk froze for 0.25 to 2.2 s in four real runs of six. Once the dead LAN was told of late ([more](new-recovery-on-real-processes.md)) | Common | None |
| At 450,000 messages a second, a member that hung or stalled for 1 s needs 2 to 9 s to be a spare again. If the other fails meanwhile, desks are up to 2.2 s late. They are told `Behind`. The aim of 20 ms after `SpareBack` is shown only on the fake clock ([more](members.md#where-the-delay-comes-from)) | Common | The benchmark `members` fails |
| While subscriptions keep changing, or a crowd starts, healthy desks are up to 0.4 s late, and a new subscription's first messages 1.6 s or more ([more](outside-runs.md#the-final-check)) | Common | Scenes `churn`, `churn-faults`, `crowd-start` |
| A desk's memory grew by 19 MiB at 20% loss, where its bound allows 16, in one real run ([more](outside-runs.md#the-final-check)) | Not measured | Probe `memory-is-bounded` |
| About 2 s after the last of the faults in the scene `pub-faults`, healthy desks were 0.6 to 0.9 s late in three real runs of nine ([more](new-recovery-on-real-processes.md#one-chance-loss-is-no-overflow)) | Common | None |
| **Worse.** Where desks are short of CPU, or beside desks with very bad ports, p99.9 is about twice f6e956b's. `pub` of a million messages ends a second later ([more](new-recovery-on-real-processes.md)) | Common | None |
| With a stock socket buffer, a desk whose core also does the kernel's receive work keeps up with 600,000 messages a second, but gets two thirds or less of 800,000, and a tick of 60,000 messages waits half a second ([more](standby-thread.md)) | Always | None |
| Desks that lose multicast fetch until they have caught up, and in one real run were stale for 2.7 s. On a path whose delay swings it can take longer ([more](bugs/a-desk-that-hears-only-heartbeats-forgets-its-jitter.md)) | Common | `a_desk_without_multicast_on_a_path_that_jitters_always_catches_up_within_two_seconds` |
| A new watcher of 100,000 topics takes 15 to 17 s to be in step on a busy machine ([more](bugs/many-topics-never-current.md)) | Common | None |
| A process that runs for only a moment each second is often two of its turns behind on a lossy path, and after a cut of 4 s may lose a few messages ([more](bugs/desk-that-polls-once-a-second.md)) | Common | `a_desk_that_polls_once_a_second_catches_up` |
| A notice is late by the length of a queue that other traffic fills, and by 0.3 s on a port that is too narrow for the feed, after a publisher's pause ([more](bugs/late-notice-behind-a-deep-queue.md)) | Common | `a_loss_notice_is_on_time_though_heartbeats_…` and the one after it |
| A desk that starts on a path that holds packets up is late for half a second ([more](bugs/slow-start-on-a-reordering-path.md)) | Common | `desks_that_are_killed_with_delayed_messages_on_their_way_lose_nothing_while_healthy` |
| A slow application can get `Silent` seconds after the publisher is back. A desk that is catching up can learn seconds late that an epoch has ended ([more](outside-runs.md#the-final-check)) | Common | Scenes `dealt-old-screens`, `cuts-on-copies` |
| **Worse.** One `publish` took 1.1 s while its publisher sent a backlog over its own narrow link ([more](outside-runs.md#the-rest-of-the-scenes-on-the-new-recovery)) | Rare | Scene `fits-narrow` |
| A queue of 20 ms at two hosts in a feed's first 1.5 s keeps its lanes saving bandwidth for a minute, so each message waits up to 50 ms ([more](backlog-speed.md)) | Rare | None |
| **Worse.** An outage that takes only data packets draws 33 to 38 NAKs from 96 real desks, and 16.5 with f6e956b ([more](backlog-speed.md)) | Always | Scene `naks-outages` |
| **Worse.** An outage that many desks share draws 9 to 11 NAKs in simulation. Five would make every lone loss wait for milliseconds ([more](quick-lanes.md#why-wariness-went)) | Always | `an_outage_that_all_share_draws_few_naks` and the two after it |
| `replay --onto` falls far behind its speed in a spell in which the recorder was stale while topics of state began ([more](bugs/members-lives-of-a-name-are-mixed.md#found-beside-it)) | Rare | None |
| With a `held_bytes` of 64 KiB, large messages can freeze a screen for 0.4 s ([more](bugs/small-hold-freezes-a-screen.md)) | Needs odd settings | `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window` |
| **Worse.** A publisher that crashes before it has answered a desk keeps `>` `Behind` there for 2 s, where it was 0.4 s. One that pauses then for over 2 s, or 1 s if another publisher sees it, causes a loss notice for `>` though nothing is lost ([more](bugs/a-pause-before-the-first-answer.md)) | Always | None |
| A name that is declared again within two windows of its retirement makes watches incomplete for a moment ([more](bugs/members-lives-of-a-name-are-mixed.md#found-beside-it)) | Always | None |
| On overloaded cores, one real run told `Behind` 87 ms later than the overload explains, just after a backlog had cleared ([more](bugs/behind-comes-late-on-starved-cores.md)) | Rare | None |
| In one real run, a new desk with only `peers` was 1.3 s late on a wide link. The simulator does not show it ([more](audit-runs.md)) | Rare | None |
| On a busy machine, one real run of an earlier build froze two desks for up to 536 ms with no fault. That was not traced ([more](first-measurements.md#what-the-mends-cost)) | Rare | None |
| A desk that starts just as a member of a feed restarts can be behind on `>` for a moment ([more](members.md#what-an-outside-check-found)) | Rare | None |
| A loss that all desks share drew 7 to 11 fetches in two real runs of five, which was not traced ([more](outside-runs.md)) | Common | None |
| On two LANs under a key, a publisher that restarts without its first interface warns of forged datagrams. They are desks' requests for its last life ([more](two-lans.md#checked-by-someone-else)) | Rare | None |

## Not tried

- **The present recovery at full size,** but for a few seconds, in which [two large random worlds still fell behind for good](full-size-runs.md#at-ec06b6e).
- **A whole `make soak`, and the scenes `dealt-*` of `make outside` with cores enough.** Thirteen minutes of the soak kept every promise, but [it failed](outside-runs.md) for one publisher's memory, and for 11 single messages, probably by [a fault of its judge](bugs/a-late-kill-passes-for-a-needless-loss.md) that has since been mended. On 8 cores their predecessors [failed 18 runs of 27](audit-runs.md), most for delay at healthy desks, and in one `Behind` was 87 ms late. Eight more proved nothing.
- **Routers that are not emulated.** `make test-networks` has passed each of its 15 cases on an earlier build, but [**now fails**](many-feeds-one-speed.md): on six cores `sparse-busy` passed one run of the last three.
  Across routers, publishers that start together take up to 13 s to open their lanes, and 100 s to have them all. In sparse mode, busy ones may keep their messages back for up to 7.3 s.
- **All 1,080 subscribers on many machines.** [A tenth of them](many-machines.md) have run on thirty.
- **A hardware switch or router.** It has met only Open vSwitch, FRR, Linux bridges, a simulator and a UDP stand-in. There is no IPv6.
