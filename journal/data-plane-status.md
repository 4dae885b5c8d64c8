# Where the new recovery stands

**It is not yet as safe as f6e956b (*old* below), and should not be released.** It is better on a calm day, under ticks, and behind policers. It is worse on paths that reorder or jitter, with short windows, and after a
link has been far too narrow. The decisions are listed in [the index](README.md). Figures are simulated, in one draw, and tests are as of 64807c4e. Nothing has been run at full size.

**It is in the history, and not in the tree.** It was merged in ef07f604 and taken out in e91d4bde, so `git revert e91d4bde` on a branch brings it back. Paths and tests named in its entries are those of that branch.

## The targets

| Target | State |
|---|---|
| `peak` at full size | **Not run.** On one of its publishers the worst desk's p99.9 goes from 31.8 ms to 5.4, the freeze from 86 ms to 9, and bytes a byte from 1.87 to 1.69. `peak-slice` suggests 0.5 to 0.6 of a desk's core, against a target of 0.45 |
| The bad days at full size | **Not run** |
| Isolation | Kept in all 582 small seeds that tried it, a few commits earlier. **Missed** behind full links: see the freezes below |
| About 10 NAKs for a shared loss | 6 to 15, and 34 for desks that wait for a core together. Not tried with 3,000 desks |
| Small seeds: nothing lost, no promise broken | **Missed.** 6 of 10,000 fresh seeds fail (old: 0), and 1 of 2,000 with state (old: 0). All seven lose messages that could have been saved, with notices |
| Narrow families: less lost than old | **Missed** in `harsh`, met in `narrow`, on seeds used in development. `site`, `held` and fresh seeds were not run |
| Tests that passed still pass | **Missed.** See below |
| Real processes | `make outside`, `make test-networks` and the bindings' tests were **not run** |
| Three loops, 4,000 lines, 100 constants | Three loops. **4,773 lines and 152 constants** (old: 6,800 and 192) |
| Unit tests of the law and the pacer; a wire that can grow; one datagram size | Done |

| From seed 700000; old, then new | Pass | Lost in all | Lost with no fault | A bystander froze for 250 ms | Current within par |
|---|---|---|---|---|---|
| 26 of the first 40 `harsh` | 14, 13 | 146,674, **199,828** | 0, 0 | 7, 6 | 20, **13** |
| 30 `narrow` | 16, 21 | 58,096, 37,639 | 47,123, 30,838 | 5, **9** | 23, **15** |

| `workloads/hard` and `strained`; old, then new | Lost | Longest freeze with no fault, ms |
|---|---|---|
| `policed-site` | 285,096, 0 | for good, 435 |
| `tight-policer` | 110, 0 | 1,140, 561 |
| `shallow-site` | 0 | 530, 192 |
| `chorus`; `ticks-and-outages`; `slow-tick` | 0 | 228, 136; 183, 82; 1,653, 632 |
| `longer-route` (current after 2.15 s, 0.81) | 0 | 81, 58 |
| `stopped-publishers` | 0 | 126, 144 |
| `surge` | 0 | 419, **545** |
| `lossy-thousands` | 0 | 104, **476** |
| `hopeless-neighbour` | 120,390, 112,192 | 97, **367** |
| `two-crowds` | 15,030, **18,460** | 555, 226 |
| `thin-lines`, all with no fault | 207,442, 8,041 | for good in both |
| `thin-way-back`: both break a promise | 770,954, 787,567 | for good in both |
| `bloated-way-back` | 775,660, 761,490 | 150, 51 |

## On workloads that its designer did not see

Fifteen were written by someone else. They are in the history at 9e88979c, under `workloads/held-out/`, with a script and the old results. Whoever designs recovery should not read them.
Simulated, one seed, at 9422939f. *Old* is the old recovery with today's lab.

| | Old | New |
|---|---|---|
| Workloads in which a desk with no fault loses | 6 | 4 |
| Messages lost at such desks | 25,190 | **545,738** |
| Messages lost in all | 2,883,160 | **4,746,223** |
| Workloads in which the judge finds a broken promise | 2 | 2 |
| Violations in those, none of them traced | 14 | **1,092** |
| Workloads that keep isolation, of 13 | 0 | 2 |

The new is far worse where the way back is thin or bloated: nearly all its loss at healthy desks is there, and 1,058 of its violations. At 5% loss its freezes are three to six times as long.
It is far better behind policers, beside hopeless desks, and under quick ticks.

## What to do next, in order

The causes are traced only where a workload or a file is named.

1. **Reordering and jitter.** Healthy desks lose messages here, in small worlds with short windows. A packet that was only overtaken counts as loss, and one late sample as a queue, so the speed sits at its floor.
   Refunding the loss of overtaken replays did not cure it. Lowering the least swing to 12 ms caused a collapse elsewhere ([more](one-speed.md)). The old design tolerated delay that keeps coming in jumps: take that piece back.
   Start from `found/reordered_answers_do_not_slow_a_fetch.toml`.
2. **The return from a cut.** After a link was far too narrow there is no slow start for 2 s, and a window of 3 s passes meanwhile. Let it begin again once no packet has waited for several steps. Start from `found/uplink_wide_again.toml`.
3. **The way back.** Hellos are outside the speed, and storm on a thin or bloated line. Space them as fetches are.
4. **Snapshots.** Crowds that want different snapshots of a stream take turns, and on a wide path desks outrun their shadows by unicast.
5. **Processes that keep being stopped,** at either end, have too few steps to gain speed.
6. **Freezes:** `lossy-thousands` (269 ms before the cheapest share fell to 0.12, among other changes), `hopeless-neighbour`, and [a long stop at the cheapest price](pacer.md).
7. Replace the tests of old mechanisms, and unmark the expected failures that now pass, with their rows in the README and their files in `bugs/`.
8. Judge on fresh seeds, at full size, and on real sockets. Slow start's 400 µs may be too fine for real hosts.
9. The operations guide still lacks the price as a formula, `doctor` how full its link is, and `top` the price. The README, known issues, promises, security and lab documents still speak of leases and block time.

A link with 1.3 times the room and a queue of three packets is marginal: `…cost_a_rack_with_little_room_nothing` pass, but bystanders can freeze for 4 s, and small changes have tipped them into collapse. Run those two after every change.

## Two false `Current`s that the old recovery had too

Both have since been traced. The first was [a bug](bugs/an-unwatch-puts-off-stale.md), and the second [the judge's](swarm.md#wire-format-7-against-f6e956b).

- `STATE_SEEDS=20..170` on the scenes' `storms::whatever` finds state that is old and not called stale: 5 seeds with the new recovery, and 2 with the old.
- Small seed 41000750, which resubscribes behind a slow link, is judged `Stale` in about one draw of four, with either.

## Commands

    cargo test --profile quick -p lineside-proto -p lineside-state -p lineside-sim --no-fail-fast
    cargo run --profile quick -p lineside-lab -- swarm --promises-only --from 43000000 --seeds 10000
    cargo run --profile quick -p lineside-sim --example survey -- 8 harsh:700000:40 narrow:700000:30 workloads/hard/surge.toml
    cargo run --profile quick -p lineside-sim --example survey -- show workloads/hard/surge.toml

## Tests that fail

None has been marked as expected. Some assert a mechanism that has gone (parity on a lossy lane, under 5 NAKs, the search for an MTU), or a time that the pacer now exceeds. They have not been sorted from the real failures.

**`lineside-sim`'s `bystanders`:** 1 fails, and 31 pass.

- `nor_does_one_that_needs_over_a_third_of_its_window`

**`lineside-sim`'s `crowds`:** 4 fail, and 18 pass.

- `a_jam_on_one_rack_does_not_starve_a_desk_on_another`
- `a_lossy_path_that_becomes_longer_is_not_taken_for_a_full_queue`
- `desks_behind_a_nearly_full_link_get_over_a_stall`
- `heavy_loss_everywhere_is_mended_within_a_short_window`

**`lineside-sim`'s `strained`:** 8 fail, and 40 pass.

- `a_publisher_that_runs_in_fits_does_not_overflow_a_link_that_could_take_them`
- `an_outage_draws_few_naks_from_desks_that_wait_for_a_core_together`
- `an_outage_that_all_share_draws_few_naks`
- `desks_with_small_holds_and_few_shadows_get_over_a_cut`
- `nor_when_the_load_has_just_risen`
- `so_do_twice_as_many`
- `so_does_a_short_one_where_most_losses_are_not_shared`
- `so_it_does_in_an_unlucky_draw`

**`lineside-sim`'s `swarm`:** 9 fail, and 45 pass.

- `a_backlog_is_paid_quickly_once_its_path_is_empty`
- `a_distant_desk_with_a_small_hold_fetches_fast_enough`
- `a_path_that_reorders_is_no_jam`
- `a_small_mtu_is_found_in_time_through_loss`
- `nor_is_a_path_that_was_shorter_for_one_replay`
- `reordered_answers_do_not_slow_a_fetch`
- `so_does_that_of_a_new_desk_without_multicast_while_the_delay_changes`
- `so_it_is_at_a_desk_that_started_on_a_strained_bus`
- `the_first_seeds_keep_every_promise`

**`lineside-sim`'s `draws`:** 12 fail, and 16 pass.

- `a_desk_on_a_path_that_jitters_catches_up`
- `a_rack_that_its_switch_forgets_is_always_current_again_within_a_window_of_one_second`
- `a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers`
- `a_tunnel_is_found_though_congestion_has_made_probes_rare`
- `a_tunnel_is_found_though_some_probes_are_lost`
- `a_tunnel_that_also_loses_and_reorders_always_costs_under_a_second`
- `desks_catch_up_in_time_once_an_uplink_is_wide_again`
- `nor_do_those_with_the_smallest_hold`
- `so_does_one_that_has_no_multicast`
- `so_they_do_in_every_draw`
- `the_seeds_that_the_journal_lists_lose_nothing`
- `the_smallest_hold_loses_no_large_message`

**`lineside-state`'s `scenes`:** 6 fail, and 108 pass.

- `desks_that_start_together_share_a_snapshot_and_one_that_is_in_step_is_sent_none_of_it`
- `snapshots::a_crowd_waits_for_one_other_at_most_however_many_snapshots_are_wanted`
- `snapshots::a_snapshot_comes_in_good_time_over_a_wide_path_whose_delay_swings`
- `snapshots::crowds_that_fetch_different_snapshots_do_not_wait_for_each_other`
- `snapshots::nor_do_latecomers_wait_if_they_cannot_hold_the_end_of_it`
- `snapshots::nor_do_they_keep_the_first_from_a_snapshot_that_they_share`

**`lineside-proto`'s `scenarios`:** 32 fail, and 498 pass.

- `crowds::a_few_desks_with_a_backlog_are_not_starved_by_a_delay_that_many_feel`
- `crowds::a_small_hole_does_not_wait_behind_history_at_the_same_speed`
- `crowds::what_parity_recovers_is_what_was_published`
- `discovery::nor_if_its_feed_is_busy`
- `discovery::two_thousand_topics_are_live_within_250_ms_and_within_the_budget_of_groups`
- `economy::a_hard_pressed_publisher_merges_flushed_packets`
- `fetching::a_backlog_that_cannot_be_fetched_takes_none_of_the_pace`
- `fetching::a_desk_that_polls_five_times_a_second_catches_up`
- `fetching::a_full_hold_makes_room_for_nearer_records`
- `fetching::a_large_message_is_fetched_promptly_though_another_feed_has_a_backlog`
- `fetching::a_path_that_reorders_is_not_taken_for_a_full_queue`
- `fetching::a_publisher_that_runs_five_times_a_second_gets_through_its_backlog`
- `floods::naks_that_claim_an_outage_or_a_decoder_do_not_exceed_the_repair_budget`
- `freshness::a_publisher_that_has_yet_to_send_what_it_took_does_not_look_current`
- `freshness::an_age_is_right_however_the_message_comes_and_though_clocks_drift`
- `invariants::a_desk_whose_answers_are_slow_to_come_asks_often_and_gets_nothing_twice`
- `isolation::nor_does_it_if_its_application_wakes_first`
- `join_points::nor_does_a_subscription_just_after_that_skip_its_first_messages_in_silence`
- `memory::a_subscriber_that_reads_in_fits_uses_bounded_memory`
- `memory::large_messages_that_do_not_all_fit_take_turns`
- `narrow::a_narrow_link_gets_over_a_cut`
- `narrow::one_overtaken_packet_does_not_hide_a_full_queue`
- `partings::a_dropped_topic_is_owed_what_a_paused_publisher_had_yet_to_send`
- `right_of_way::a_publisher_whose_lanes_are_never_idle_still_answers_a_fetch`
- `right_of_way::busy_lanes_yield_to_a_small_hole_more_often_than_to_a_backlog`
- `routed::a_routed_publisher_that_is_busy_or_closes_does_not_wait_for_its_lanes`
- `routed::nor_do_they_if_the_routers_are_slower_than_their_turns`
- `sleepers::those_cost_their_publisher_little_and_their_neighbours_nothing`
- `unicast::desks_whose_copies_of_a_light_feed_do_not_fit_fetch_it_within_the_budget_and_the_first_keep_theirs`
- `unicast::when_multicast_fails_for_all_the_budget_holds_and_those_left_out_are_told`
- `window::a_full_window_refuses_messages_and_keeps_those_it_took`
- `window::a_long_cut_under_load_loses_only_what_was_older_than_the_window`

**`lineside-sim`'s `model`:** 2 fail, and 8 pass. Both need a world that brings about what they check: parity in the first, and many small packets in the second.

- `the_report_is_the_same_whether_or_not_desks_share_what_they_keep`
- `a_kernel_fits_fewer_packets_in_a_socket`

**`lineside-cli`'s `operators`:** 3 fail, and 174 pass, at be42a47e. The first two relied on the search for an MTU.

- `networks::a_desk_with_a_smaller_max_datagram_is_told_so_and_the_network_is_not_blamed`
- `networks::such_a_path_to_a_desk_is_seen_from_elsewhere`
- `top::top_tells_a_congested_desk_a_lossy_one_and_a_hung_one_from_the_rest`

The other crates' tests passed at that commit, and so do the protocol's unit tests and its other test programs. The scenes' `chaos::whatever_…` passes, but failed with seed 16 at be42a47e: a map was missing after the calm. That was not traced.

Tests of the search for an MTU and of parity blocks went with them, and those of block time now test the price. The model's worlds in `chaos` now have the default datagram, so their tunnel and their fault of a small MTU drop nothing.
The lower bound in `floods` was eased from 1,000 to 800, and still fails. Nobody but their author has checked these changes.

**Expected failures that now pass,** and so show as failing until they are unmarked:

- `desks_that_start_together_do_not_freeze_their_neighbours`
- `nor_does_it_behind_one_that_has_yet_to_reach_the_edge`
- `three_desks_with_bad_ports_do_not_slow_the_rest`
- `nor_do_they_freeze_before_they_have_stopped_it`
- `routed_publishers_that_start_together_cost_a_slow_port_nothing`
- `so_do_they_on_fuller_ports`
- `nor_is_any_of_their_messages_ten_milliseconds_late`
- `nor_is_one_on_which_a_thin_feeds_packets_overtake_each_other`
- `and_those_that_a_wait_leaves_more_than_a_batch_to_read`
- `epochs::a_process_that_runs_twice_a_second_is_under_five_seconds_late_with_large_restarts`
- `nor_does_their_search_in_any_draw`
