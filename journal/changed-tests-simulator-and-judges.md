# Changed tests: the simulator, the judges and the publisher's own queue

A test that fails may be replaced only by one as strict. It may be marked as expected to fail only if 24 other draws show that the bug is old, and a real attempt at it has failed.
A model that wrote none of these changes checked them against that, at 493edaad. It only read them, so every figure is the author's.

## The simulator's tests (5cbaf8c6, e628269a, 7d895ab4)

| Test | Verdict | What it lets through |
|---|---|---|
| `every_hole_is_mended_within_a_second_…`, once `desks_are_current_within_a_second_…` | **Looser, and not justified.** It failed, and its workload and assertion were changed twice. The second change is in e628269a, whose message does not say so. The busy feed now stops as the deafness ends, and its publisher crashes a second later. That later, unrelated losses failed the old form is plausible, but no trace is recorded. Nor is a run in which the new form fails without its fix | Repair that is slow beside a running feed, and desks that stay late after a second. The old test should stand beside it, expected to fail if it does |
| `when_fetching_gains_no_ground_…`, now expected to fail | **Not justified: it may be a regression.** The body is unchanged. Desks freeze for 122 ms in its draw and 390 ms in one of 24 others, where none froze before. So the bug is not shown to be old, and no attempt at it is recorded. The losses that [the fix](jitter-or-queue.md) cured are worse, so the fix should stay | A freeze of any length. A loss or a broken promise still fails it |
| `two_hundred_desks_whose_thin_streams_fill_two_thirds_…`, now expected to fail | **Not shown to be justified.** The body is unchanged, and it has been an expected failure before. The commit says that other draws failed earlier, but neither counts nor a new attempt are recorded. [Its bug](bugs/thin-streams-overflow-half-full-ports.md) still says that it passes | A loss of any size, with notices. A broken promise still fails it |
| `streams_that_change_lanes_draw_no_rush_of_naks`, now expected to fail | **Probably a draw, but not shown.** Earlier trials had 407 to 439 NAKs against its limit of 400. Neither the present figure nor counts of other draws are recorded | Any number of NAKs, so also the rush that it was written for. Seeds after the first that fails do not run. A loss in that one still fails it |
| `two_hundred_desks_lose_nothing_though_…_policer` | Justified in kind: eight draws ask more than one, and keep an open bug in sight. **But it drops its own seed,** 1. It should run `1..=9` | Anything in seed 1, and in the seeds after the first loss |
| `sixty_desks_behind_a_lossy_link_…`, `a_site_behind_a_short_queue_often_…`, `a_backlog_of_large_messages_is_always_paid_…`, no longer expected to fail | Stricter. The bodies are unchanged | Nothing new. Passing on these draws does not show that their causes are gone |

The README's known issues name none of the three new expected failures, and still name `a_backlog_of_large_messages_is_always_paid_…`.

## The swarm and the checker (18dac5e5)

| Change | Verdict | What it lets through |
|---|---|---|
| `may_lose` is true if any desk has a `max_age` | As strict for every earlier trial, since none had one. Justified, but wider than needed: it should excuse only the skipped messages | The demand for no loss at all is off for every desk of such a world, with a `max_age` or not. Healthy desks' losses, losses that the checker finds savable and skips with no cause still fail |
| `TooOld` notices that meet at a retirement count as one hole | As strict without `retire_every`, since no message's number is a multiple of 0. Justified with it: an undivided hole is also judged by its first message. Deadlines and counts of losses are unchanged | The notices need not come together. A later, separate skip of young messages passes if it begins at a retirement, straight after a rightful one. With `retire_every = 1` that is any adjacent skip |

The three tests of `lab/lineside-sim/tests/retiring.rs` are new, so they loosen nothing. Each accepts any failure that names its breach, whatever else broke. Their files mostly blame the checker.

| Test | Is the checker at fault? |
|---|---|
| `a_name_that_is_retired_again_and_again_…` | The flaw that it describes is real. `Screen::told` dates a topic's new warning from the last poll before that of `>`, even if the topic was itself behind at that poll. Whether this run meets only that flaw was not checked |
| `a_renewed_and_retired_name_…` | Plausible, but not confirmed. `past_breaks` already excuses those 250 ms, though only for the message that the last visit awaits |
| `a_slow_desk_that_renews_…` | **Not shown, so it counts as an open silent loss.** `check_break` already excuses what neither subscription is owed. And a subscriber that is behind is promised messages up to the call of `unsubscribe`, those 250 ms included |

## The judge of `replay --onto` (4b7d5f04, 831edccd)

It is new, and was loosened as seeds failed. Plain messages and retirements must still match exactly and in order, and a picture that is live at the end must be the recorder's.
For the rest it asks less than "desks get what the recorder got", and [the results](restaging.md#results) should be read so.

| Allowance | Verdict | What it lets through |
|---|---|---|
| The recorder's subscriber and watcher follow different lives | Justified | A missing `Behind` at the end, or a missing stale picture, for that publisher |
| The recorder never had a life whole | Justified | Its pictures may be missing, or stale and different |
| One doubted, late or partial topic excuses all of its publisher's | Wider than needed, on the safe side | False alarms on its other topics |
| A value that the recorder only passed over may be live | Justified, as the file does not say. It is on the unsafe side, and the journal does not list it | An old value that is live for a while, before the end |
| No replay ends while one half of the recorder is paused or cut off, or in the second after (831edccd) | **Looser than its first form, and wider than needed.** The reason holds for pictures, but not for plain messages. It also deals the 60 seeds other spans | Any fault of `--until` at such moments. With no moment left, an empty span passes |
| Loss notices are compared as a set of streams, in one direction | **Weak, with no reason given** | Invented notices, wrong ranges, all but one of a stream's notices missing, and missing open notices |
| Invented crashes are looked for only in whole replays | Needed only for the end of the span | An invented crash within a partial replay |

Seeds 5073 and 5365 are known to show a false crash, and no expected failure runs them.

## Other tests

| Change | Verdict | What it lets through |
|---|---|---|
| `a_tight_loop_of_long_messages_…` (9ad882b0) | Stricter on the whole: the same bound of 12 MB holds over 30 MB, not 8, and with a desk. But the link went from 20 to 40 Mbit/s and its queue from 50 to 80 packets, with no reason recorded | A fault that shows only with no desk, or on the slower link |
| `pub_fails_if_its_firewall_shuts_out_one_desk_of_two` (9ad882b0) | Stricter. The assertion is the same, and the last answer now goes to the desk that is not shut out | The two desks no longer ask at once |
| Two expected failures in `scenarios/own_link.rs` (9ad882b0) | New. The harness acts as before unless a test narrows the link. The README names neither | Losses of any size, with notices |
| `a_new_pub_keeps_to_the_slower_…` (9ad882b0) | New | Anything, if the run takes 2 s, as its comment says |
| Fixtures of `transport/own_queue.rs` (aa3f083f) | As strict. They pass a datagram for each packet, and no real caller passes fewer | Nothing |
| The dissector's tests (e8dc0064) | Stricter: tshark's death by a signal fails them | Nothing new |
| The forked child in `api.c` ends by `exec` (e8dc0064) | Justified: it cannot reach what the other thread held. A missing warning, a hang or a failed `exec` still fails | The child's leaks. Its other memory errors no longer set Valgrind's exit code either |
| `lineside-fuzz/tests/fields.rs` (1a918fa1, 19e88bda) | As strict. The layouts gain exactly `Level`, `keepers` and a snapshot's `topic`, and a call gains an argument. No assertion changed | Nothing |

## What was done about it

The first form of the test of a deaf publisher is back, unchanged, beside the new one. It fails on its third seed, and is expected to. The policer's test has its own seed again. The README lists the new expected failures. The other points stand.
