# Where the new recovery stands

**It is not yet as safe as f6e956b (*old* below), and should not be released.** It is far better where the way back is thin, behind policers, and beside hopeless desks. It is about level on narrow links, and some tests that passed still fail.
The decisions are listed in [the index](README.md). Figures are simulated, in one draw. They were taken while mends were still landing, so each says at which commit.

## The targets

| Target | State |
|---|---|
| Small seeds: nothing lost, no promise broken | 0 of 10,000 fresh seeds fail at 037bec20. A little earlier 3 of another 10,000 did, and old passes those: two lose 2 savable messages each, and one is the false `Current` below |
| Narrow families: less lost than old | **About level.** No desk without a fault loses. Bystanders freeze more often, and desks are current later |
| Workloads that the designer did not see | **Missed** at 0f0e527b: about 30,700 lost at desks with no fault (old: 25,190), 3.0 million in all (2.9), and 51 late notices (14). Nearly all is in one, with a [policer on the publishers' uplink](policed-publishers.md). Two mends of that kind have landed since |
| Tests that passed still pass | **Missed.** See below |
| Three loops, 4,000 lines, 100 constants | **Missed.** The [ration of requests](way-back.md) is a fourth loop. About 6,100 lines and 216 constants (old: 6,800 and 192), so it is hardly smaller any more |
| Full size | `peak` lost nothing at 3aa5074e, with a worst desk's p99.9 of 7.7 ms (old: 18.8). The ration and the later mends have not been run at full size by their author, nor have the bad days |

| Fresh seeds, at 52600f49; old, then new | Pass | Lost in all | Lost with no fault | A bystander froze for 250 ms | Current within par |
|---|---|---|---|---|---|
| 20 `harsh` from 810000 | 14, 13 | 393,984, **401,316** | 0, 0 | 4, 4 | 15, 15 |
| 20 `narrow` from 810000 | 15, 13 | 0, 0 | 0, 0 | 4, **6** | 14, **9** |
| 10 `site` from 810100 | 9, 9 | 55,767, **72,450** | 0, 0 | 2, **3** | 8, 8 |
| 10 `held` from 810200 | 6, 6 | 264,481, 205,578 | 0, 0 | 1, **3** | 9, **6** |

One of those, `harsh` 810012, froze a bystander for 5 s, because a desk took the backlog of its own pause for other people's traffic. That is mended.

## Tests that fail

These are gathered from partial runs at several commits, and not from one run of everything.

| Test | What is known |
|---|---|
| `draws`: `so_they_do_in_every_draw` | About one draw in a hundred loses 1 to 30 messages, mostly of a publisher without multicast |
| `bystanders`: `nor_does_one_that_needs_over_a_third_of_its_window`, `a_short_backlog_does_not_wait_for_a_hopeless_one_…` | The first needs a speed of 0.35, and gets about 0.33 |
| `bystanders`: `a_deep_queue_and_small_holds_never_cost_a_bystander_anything` | It failed before the rule for swings was tightened again, and no run has finished since |
| `crowds`: `a_jam_on_one_rack_…` | The cheapest price waits longer than the 50 ms that counts as current |
| `crowds`: `slow_ports_do_not_hold_back_…`; `strained`: `routed_publishers_that_start_together_…`; the scenes' `members::one_member_at_a_time…` | Not traced |
| `scenarios`: `discovery::two_thousand_topics_are_live_within_250_ms_…` | Slow start pays the first burst in 400 ms |

Several others that passed at f6e956b are now expected failures, with their rows in [the known issues](../docs/known-issues.md).

## What to do next, in order

1. **The first storm of unicast repair** behind a shared policer. The publisher sees that its copies are asked for again, and could stop them sooner than desks can.
2. **A link with 1.3 times the room** is still marginal. With four desks that lose multicast, one draw in eight collapses, and healthy desks lose messages. The tests' own draws pass.
3. **Catch-up uses about 96% of a narrow link,** where old used all. That decides every debt that only just fits its window.
4. **A paused publisher's backlog** is paced too gently at the cheapest price: `narrow` 810001 is current after 7.5 s, and old after 1.6.
5. `thin-lines` and `policed-both-ways` lose at desks with no fault, though a quarter as much as old, or less.
6. **Make the controller smaller.** It has gained a rule for each kind of path. Its judgement of loss should be a part of its own.

## A false `Current` that the old recovery has too

Small seed 46008221 has a publisher that lives for 0.4 s behind a deep queue. It is judged `Stale` in 20 draws of 300, and with old about 50 draws fail. It has not been traced.

## Commands

    cargo test --profile quick -p lineside-proto -p lineside-state -p lineside-sim --no-fail-fast
    cargo run --profile quick -p lineside-lab -- swarm --promises-only --from 48000000 --seeds 10000
    cargo run --profile quick -p lineside-sim --example survey -- 8 harsh:820000:20 narrow:820000:20 workloads/hard/surge.toml
    cargo run --profile quick -p lineside-sim --example survey -- show workloads/hard/surge.toml
