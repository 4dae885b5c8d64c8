> Superseded by [the present figures](../docs/performance.md) and [known issues](../docs/known-issues.md).

# Where the new recovery stands

It is far better than f6e956b (*old* below) where the way back is thin, behind policers, and beside hopeless desks. It is now in the tree. On narrow links it loses about as much as old, and [real processes have a longer tail](new-recovery-on-real-processes.md).
It is hardly smaller. The decisions are listed in [the index](README.md). Figures are simulated, in one draw, and each says at which commit.

## The targets

| Target | State |
|---|---|
| Small seeds: nothing lost, no promise broken | Of 600 fresh seeds at 4b41fbdc, none breaks a promise or loses what could have been saved. The last runs of 10,000 were at b1de348d and 037bec20, and had no failure. The target is 200,000 |
| Narrow families: less lost than old | Met on 100 fresh worlds at 4539d09d: 1.90 million against 2.13. **Missed** on 60 older ones at 4b41fbdc: 743,736 against 714,232. No desk without a fault loses, and no promise is broken. See below |
| Workloads that the designer did not see | [Safer overall, and worse in one of thirty](the-third-judgement.md) |
| Tests that passed still pass | **Missed.** Eleven are expected failures. See below |
| Three loops, 4,000 lines, 100 constants | **Missed.** The [ration of requests](way-back.md) is a fourth loop. 6,066 lines and 201 constants at 4b41fbdc (old: 6,800 and 192) |
| `peak` at full size | **Missed:** [1.6 to 2.1 ms, with freezes of up to 203 and 146 ms](quick-lanes.md). No run has been as long as a window, and the bad days have not been run at full size |
| Real processes | **Missed,** on [one machine](new-recovery-on-real-processes.md) and on [thirty](many-machines.md) |

These seeds were fresh at 52600f49. Since then `narrow` 810005 and `held` 810205 have been looked into, and no rule was made for either. They are 60 worlds, where the target asks for 1,200.

| Old, 52600f49, 4b41fbdc | Pass | Lost in all | Lost with no fault | A bystander froze for 250 ms | Current within par |
|---|---|---|---|---|---|
| 20 `harsh` from 810000 | 14, 13, 14 | 393,984, 401,316, **443,112** | 0 | 4, 4, 3 | 15, 15, 15 |
| 20 `narrow` from 810000 | 15, 13, 17 | 0 | 0 | 4, 6, **5** | 14, 9, **12** |
| 10 `site` from 810100 | 9, 9, 9 | 55,767, 72,450, **71,570** | 0 | 2, 3, **3** | 8, 8, **7** |
| 10 `held` from 810200 | 6, 6, 6 | 264,481, 205,578, 229,054 | 0 | 1, 3, **2** | 9, 6, **7** |

Why `harsh` and `held` lose more than at 52600f49 is not traced. Two `harsh` worlds, 810007 and 810011, lose messages that could have been saved.

These seeds were chosen before any was run, and run once. *Old* is here the old recovery as it stood at 2f409b9c, whose simulated hold is 128 MiB by default.

| Old, 4539d09d | Pass | Lost in all | Lost with no fault | A bystander froze for 250 ms |
|---|---|---|---|---|
| 40 `harsh` from 930000 | 28, 34 | 1,135,156, 1,014,158 | 0, 0 | 5, **6** |
| 20 `site` from 930100 | 17, 19 | 292,620, **318,653** | 0, 0 | 3, **6** |
| 20 `held` from 930200 | 6, 9 | 702,184, 563,570 | 7,110, 0 | 7, 3 |
| 20 `narrow` from 930300 | 12, **11** | 0, 0 | 0, 0 | 6, 4 |

## What was traded

These tests passed at f6e956b, and are now expected failures. Their rows are in [the known issues](../docs/known-issues.md).

- `heavy_loss_everywhere_is_mended_within_a_short_window`, `a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers`, `desks_with_small_holds_and_few_shadows_get_over_a_cut` and `the_smallest_hold_loses_no_large_message`
  lose messages with a short window or a small hold. Copies of them with the defaults pass.
- `a_desk_that_polls_five_times_a_second_catches_up` and `a_tunnel_whose_delay_swings_leaves_no_desk_behind_though_max_datagram_is_too_long_for_it` are the price of one datagram size.
- Three tests allow five NAKs for a shared outage, which now draws about ten. [That bought `peak`'s tail](quick-lanes.md).
- Two tests of [what a desk reports of its MTU](changed-tests.md#the-new-recovery-read-again). `doctor` then blames the wrong thing, so these must be mended.

Several tests pass on their own draws with little margin: `reordered_answers_do_not_slow_a_fetch`, the two of distant desks with small holds, and the 400 draws of `uplink_wide_again`.

## What to do next, in order

1. **Broken promises.** A port that cannot carry the heartbeats one and a half times gives notices late, or not at all, as with old. So does [a bus that is starved of CPU](bugs/a-thousand-desks-on-eight-cores.md).
2. **Healthy desks that lose.** Behind the publishers' policer with a thin way back, they freeze for most of a window, and sometimes lose. `thin-lines` loses 932 (old: 207,442).
   Through real routers on six cores, desks of forty thin feeds lost 6 to 62% when last run ([more](many-feeds-one-speed.md)).
3. **Debts that old paid.** In `full-ports` with the default window and a cut of 5 s, the cut desks lost 36,518, and none with old, and a smaller copy still loses. It has no test. The fullest ports ride shadows at up to four times their own speed,
   and a fifth to two fifths of each goes on repair. Keeping them off gained only 13%. A full hold on a link with under twice the room never catches up while the load lasts.
4. **Busy hosts.** Slow start needs a mean wait under 0.4 ms, which a starved host never has. A real desk back from a long cut stayed at 0.1 to 0.2 of its feed for 1.7 s.
5. **Neighbours of a bad port** were 258 ms late on real processes at 27d46ed7 (old: 71). A simulated copy does not show it: 55 ms against 88.
6. **Make the controller smaller.** It has gained a rule for each kind of path. The six rules for policed crowds still pay as a group, and have not been tried one by one.
7. **Not measured:** how long a ration delays recovery from a cut of only the way back on a large bus; a mass start with it; large worlds; and NAKs among 3,000 desks.

## Commands

    cargo test --profile quick -p lineside-proto -p lineside-state -p lineside-sim --no-fail-fast
    cargo run --profile quick -p lineside-lab -- swarm --promises-only --from 48000000 --seeds 10000
    cargo run --profile quick -p lineside-sim --example survey -- 8 harsh:820000:20 narrow:820000:20 workloads/hard/surge.toml
    cargo run --profile quick -p lineside-sim --example survey -- show workloads/hard/surge.toml
