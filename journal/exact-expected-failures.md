# Expected failures accept one bug and nothing else

## The problem

An open bug kept its test under `#[should_panic(expected = "...")]`. At 72cf84a4 there were 82 such tests. Each stopped at its first bad seed and matched a piece of text anywhere in the message.
Several texts, such as `" lost"`, `"a rule is broken"` and `"these seeds failed"`, matched every failure that the test could have. The three searches of 2,000 seeds for members could not have shown a new wrong answer.

## Options

| Option | |
|---|---|
| Longer texts for `should_panic` | It still stops at the first bad seed, and checks nothing after it. |
| List the bad seeds | Any change to the packets gives every seed a new draw, so the list would change with each commit. |
| Assertions that record the known breach and carry on | This would check the rest of a bad seed too. Every judge would have to change, and one breach causes others. Not built. |
| **Run every seed, sort the failures by the start of their messages, and give each rule a ceiling** | Chosen: `lineside_seeds::KnownBug`. A bad seed is checked only up to its first breach, so tests assert the worst rule first. |

With `k` bad seeds, a ceiling is `k + 3√(k + 1)`. That treats the count as Poisson, from one draw of each test; the spread was not measured. Scripted variants have their exact count.
If no seed shows the bug, the test runs itself on 3 to 24 other draws before it calls the bug fixed. This mattered at once: after the change to wire format 10, two tests in `strained.rs` passed on their own seeds, and other draws still showed their bugs.

## What the old tests were hiding

All figures are simulated, from one run of each test.

| Test | It was known to | It also does |
|---|---|---|
| `runs_that_are_alike_all_come_to_a_desk_that_was_away` | Miss messages (55 of 120 seeds) | Give an open `Overtaken` notice within the window (4) |
| `a_later_runs_own_topic_comes_in_its_own_epoch` | Deliver in the wrong epoch (53 of 240 cases) | Give that notice (5), and miss messages with no notice (1) |
| `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window` | Freeze (44 of 400) | Lose messages at desks with no fault (26) |

The searches for members broke these rules in 2,000 seeds each, before format 10:

| Search | Breaches |
|---|---|
| `trains_come_and_go_with_no_loss_or_warning_while_one_member_at_a_time_fails` | A false alarm (5) |
| `whatever_fails_no_train_is_shown_wrongly_and_no_message_is_repeated_or_lost_unsaid` | Behind for good (2), current without a message (2) |
| `worlds_of_trains_that_were_never_traced_keep_every_rule` | Current without a message (2), a running train is retired (1) |

The second search makes every demand of the third, so it also has a ceiling for a retired running train.

## The cost

Searches that used to stop early now run to their ends. Those three take about 40 CPU-minutes together, estimated from six seeds of each, and the simulator's expected failures about 30.

## Two searches of members after 4be655f0

The receipt of a close, and then the mend of its false notices, dealt these seeds afresh, and two searches went red. Both were compared with 72cf84a4 on more seeds (simulated, one run each).
For that, 72cf84a4's loop over seeds was changed to run on many threads and to go on after a panic, and the panics were counted.

`whatever_fails_in_a_feed_without_state_no_message_is_repeated_or_lost_unsaid` had to pass on 200 seeds, and failed on seed 121. With `MEMBER_SEEDS` covering 0 to 14,399, which is 72 times its own seeds:

| Build | Current without a message | Neither delivered nor named | Twice or out of order | A message after its topic's end | All |
|---|---|---|---|---|---|
| 72cf84a4 | 3 | 7 | 4 | 1 | 15 |
| Just before receipts | 3 | 5 | 3 | 0 | 11 |
| 4be655f0 | 9 | 6 | 4 | 0 | 19 |

So the bug is old, and 200 seeds had missed it by luck. The totals agree within chance. **The first column rose from 3 to 9 with receipts, and these counts cannot say whether that is chance.**
The test keeps its worlds and seeds, and now expects that one rule to break at most twice. It does so once.

`whatever_fails_no_train_is_shown_wrongly_and_no_message_is_repeated_or_lost_unsaid` broke two rules that its expected failure did not name: "sound without a train" twice, and "neither delivered nor named" once, among 7 bad seeds of 2,000.
72cf84a4 breaks them too, once and three times among 20 bad seeds, in a run of up to 6,000 seeds that its time limit stopped. That shows that both are old, and not that they are as frequent as before.
The ceilings had come from one run of 2,000, which showed only the commoner rules. Both now have a ceiling of 2.

None of these seeds was traced, and no new mend was tried. [Earlier attempts](proving-lives.md) did not converge, which is why [the merge by position](merge-by-position.md) is to replace this one.
The change that dealt the seeds afresh ends successes of `close` that hid a loss from a plain publisher. A second reader confirmed the counts and that the worlds and seeds are the same, and asked for the reservations above.
