# Where the new recovery stands

**It is not yet as safe as f6e956b (*old* below), and should not be released.** It is far better where the way back is thin, behind policers, and beside hopeless desks. It is about level on narrow links, and some tests that passed still fail.
The decisions are listed in [the index](README.md). Figures are simulated, in one draw. They were taken while mends were still landing, so each says at which commit.

**It is in the history, and not in the tree.** It was last merged in a411f4c7 and taken out in c44494c0, so `git revert c44494c0` on a branch brings it back, with [the control plane's changes](control-plane.md).
Paths, tests and known issues named in its entries are those of that branch.

## The targets

| Target | State |
|---|---|
| Small seeds: nothing lost, no promise broken | 0 of 10,000 fresh seeds fail at b1de348d, and 0 of another 10,000 at 037bec20. Earlier, 3 of a third 10,000 did, which old passes: two lost 2 savable messages each, and one is the false `Current` below. Of 3,000 with state, 1 fails |
| Narrow families: less lost than old | **About level.** No desk without a fault loses. Bystanders freeze more often, and desks are current later |
| Workloads that the designer did not see | It loses less than old, and gives more notices late. [The figures](judging-the-new-recovery.md#held-out-workloads) |
| Tests that passed still pass | **Missed.** See below |
| Three loops, 4,000 lines, 100 constants | **Missed.** The [ration of requests](way-back.md) is a fourth loop. About 6,100 lines and 216 constants (old: 6,800 and 192), so it is hardly smaller any more |
| `peak` at full size | **It has got worse.** The worst desk's p99.9 was 7.7 ms at 3aa5074e, and is 32 ms at 1acd12ff (old: 16.5), with freezes of 198 and 153 ms. [One cause](quick-lanes.md) has since been mended. The bad days have not been run at full size |
| Real processes | **Missed.** See the list below. Most of those runs were on busy cores, and before the last mends |

| Fresh seeds, at 52600f49; old, then new | Pass | Lost in all | Lost with no fault | A bystander froze for 250 ms | Current within par |
|---|---|---|---|---|---|
| 20 `harsh` from 810000 | 14, 13 | 393,984, **401,316** | 0, 0 | 4, 4 | 15, 15 |
| 20 `narrow` from 810000 | 15, 13 | 0, 0 | 0, 0 | 4, **6** | 14, **9** |
| 10 `site` from 810100 | 9, 9 | 55,767, **72,450** | 0, 0 | 2, **3** | 8, 8 |
| 10 `held` from 810200 | 6, 6 | 264,481, 205,578 | 0, 0 | 1, **3** | 9, **6** |

One of those, `harsh` 810012, froze a bystander for 5 s, because a desk took the backlog of its own pause for other people's traffic. That is mended.

## Tests that fail

No one run has covered everything. At b1de348d, all of the protocol's `scenarios` and the simulator's `swarm` and `shared_lines` pass, and `strained` and `model` were run. `bystanders`, which all pass, and `crowds` were run a few commits earlier.
`draws` last finished at about 5cb68d66, with two failures. One has since passed, and so have all the draws of the other, run apart. The state crate's, the command's and the bindings' tests were not run at the end.

| Test | What is known |
|---|---|
| `crowds`: `a_jam_on_one_rack_does_not_starve_a_desk_on_another` | The debt is paid in 0.4 s, but cheapest lanes wait up to 80 ms, and current means 50. A round of 40 ms cures it, and fails two tests of NAK counts |
| `crowds`: `desks_behind_a_nearly_full_link_get_over_a_stall` | The same wait, and a freeze of 299 ms where 250 are allowed |
| `crowds`: `slow_ports_do_not_hold_back_a_desk_that_was_paused` | It looks the same, but fails with a round of 40 ms too. Not traced |
| `strained`: `routed_publishers_that_start_together_cost_a_slow_port_nothing` | Thin desks lose messages with seed 4. A gentler start cures it, and fails two other tests |
| The scenes' `members::one_member_at_a_time…` | Seeds 0, 10 and 15 fail. Not traced |

**Tests that passed at f6e956b, and are now expected failures.** Their rows are in [the known issues](../docs/known-issues.md). The README has yet to name these trades.

- `heavy_loss_everywhere_is_mended_within_a_short_window`, `a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers`, `desks_with_small_holds_and_few_shadows_get_over_a_cut` and `the_smallest_hold_loses_no_large_message`
  lose messages with a short window or a small hold. Copies of them with the defaults pass.
- `a_desk_that_polls_five_times_a_second_catches_up` and `a_tunnel_whose_delay_swings_leaves_no_desk_behind_though_max_datagram_is_too_long_for_it` are the price of one datagram size.

Several tests pass on their own draws with no margin: `reordered_answers_do_not_slow_a_fetch`, the two of distant desks with small holds, the three of five NAKs, and those of a rack with little room.

## What to do next, in order

1. **Broken promises.** With 1,080 real subscribers on 32 cores, 69 to 81% is lost, and old screens passed for live ones. That is not traced.
2. **`peak`.** Its freezes are not traced. Suspects are a ration that begins by chance and drops NAKs, the parity that three rationed listeners start, and a desk that takes chance for a policer.
3. **Healthy desks that lose.** On a link with 1.3 times the room, with four desks that lose multicast, one draw in eight collapses. `thin-lines` and `policed-both-ways` lose too, though far less than with old.
   Through real routers on six cores, desks of forty thin feeds lose 6 to 62% ([more](many-feeds-one-speed.md)).
4. **The first storm of unicast repair** behind a shared policer. The publisher sees that its copies are asked for again, and could stop them sooner than desks can.
5. **Debts that old paid.** In `full-ports` with the default window and a cut of 5 s, the cut desks lose 36,518, and none with old. It has no test. Catch-up leaves a few per cent of a narrow link idle.
   A full hold on a link with under twice the room never catches up while the load lasts.
6. **A paused publisher's backlog** seems to be paced too gently: `narrow` 810001 is current after 7.5 s, and old after 1.6. On real processes `pub-faults` has a p99.9 of 622 ms with no fault at either end.
7. **Real processes with no fault** passed two runs of four at 27d46ed7, with a p99.9 of 37 to 97 ms. Neighbours of bad ports were 235 to 336 ms late at 3aa5074e, and a scaled `congested-port` breaks isolation.
8. **Make the controller smaller.** It has gained a rule for each kind of path. Its judgement of loss should be a part of its own.
9. **Not measured:** how long a ration delays recovery from a cut of only the way back on a large bus; a mass start with it; large worlds; and NAKs among 3,000 desks.

## Commands

    cargo test --profile quick -p lineside-proto -p lineside-state -p lineside-sim --no-fail-fast
    cargo run --profile quick -p lineside-lab -- swarm --promises-only --from 48000000 --seeds 10000
    cargo run --profile quick -p lineside-sim --example survey -- 8 harsh:820000:20 narrow:820000:20 workloads/hard/surge.toml
    cargo run --profile quick -p lineside-sim --example survey -- show workloads/hard/surge.toml
