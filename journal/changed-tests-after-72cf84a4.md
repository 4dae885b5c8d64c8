# A check of the tests and promises that changed after 72cf84a4

A reader who wrote none of the changes compared 72cf84a4 with 4be655f0. That covered every existing test, both judges, the workloads, the targets that run tests, and the documents that make promises.
It was done by reading the diff. A script also listed the tests that were deleted, ignored, or turned into or out of expected failures. No test in `make test` was run, and no ceiling was measured again.

No file in `workloads/` or `crates/lineside-cli/tests/stored` changed, no test was ignored, and no seed was changed.

## Looser without cause, and since mended

| Change | What it let through | Now |
|---|---|---|
| Both judges accepted an `Overdue` notice that was on time | A stream that then stayed stuck for ever | It is `Unsettled` or `stall` unless the last window had trouble. A spoilt record tests that in `lineside-check` |
| `lineside-check` excused a late message by any `Overdue` of its stream | A notice of another epoch, or one that began at a later number | The notice must name that message |
| `outside/check.c` compared causes with `>=` | Any cause added later would have escaped the rules for open notices | It names the two causes |
| Tests of the price asked for "not the longest linger step", where they had asked for the quick price | One host could have held all desks at 6 ms | They ask for the shortest step |
| `assert_nothing_is_lost_behind_a_sudden_queue` allowed an `Overdue` at any delay | A false one behind a queue of 2.5 s | Each delay has one answer |
| `peers_that_are_down_do_not_crowd_out_the_first_knocks_at_others` ran for 1.5 s in place of about 1.3 | More time for its five probes | 1.2 s |
| `a_publisher_that_takes_six_seconds_to_answer_costs_a_new_desk_nothing` did not expect the new `Overdue` | It would have stayed an expected failure after its bug was fixed | It expects that notice |
| The port of the script for dropping a backlog had a tenth of the topics, and half the rate | A slow `unsubscribe` | It has the original scene. Its limit of 5 s is what the original implied |

## Still looser

| Change | What passes now | Verdict |
|---|---|---|
| An `Overdue` notice that is on time stands for a late message or a late exact notice | In `lineside-check`, any lateness after it, if the message or exact notice comes in the end. Only the rules on freezes and recovery bound that | Follows from the new notice, but is wider than it need be. Two expected failures became ordinary tests by it, and their exact notices are as late as before |
| What an `Unsubscribed` notice names counts as a wait, and no loss, at a healthy desk whose link has short outages | Such a desk may lack up to a window at the call | Follows from the new `unsubscribe`. The rule on freezes still bounds it |
| An expected failure whose own seeds all pass stays green if one of 3 to 24 other draws shows its bug | A bug that has become rarer | Intended. Any other breach in those draws still fails |
| `unsubscribing_looks_only_at_the_young_end_of_a_backlog` is unchanged, but its counter misses the entries that a withdrawal now moves | A withdrawal that costs more | Weaker in effect. Only a script outside `make test` bounds that cost |
| `a_buried_life_that_has_lost_its_turn_is_named_to_later_subscriptions_when_it_is_heard_closed` expects two open notices in one case | A repeated notice for `>` | A side effect of naming short rewinds. It errs safely, and the count is exact |
| `pub_fails_if_its_bridges_uplink_is_pulled_while_a_guest_keeps_the_carrier` had no desk, and demanded failure. It now has a desk, or `--min-desks` | Exit code 0 with no desk known and no flag | Follows from receipts, which replace the guessing from bridge ports. It is in the known issues |
| The judge of `replay --onto` passes over `Overdue` notices | A replay that does not play them | Right, since they give nothing up, and the notices that follow are still demanded |
| In the members' searches, a watcher that ends stale is now "behind for good", where it had "the last picture is wrong" | Such a case now falls under a ceiling of one expected failure, where it would have failed that test | Right: every live picture must still be exact, and ordinary tests fail on either |
| `it_naps_while_most_wake_ups_are_late_and_not_after_a_few` gives 16 times as many prompt wake-ups to end a nap | Slower recovery from a shortage of CPU | That is the change itself ([calm desks](calm-desks.md)) |

## Expected failures

All but a few went from `should_panic` to `KnownBug`, with the same scenes, seeds and limits. Each is stricter: it runs every seed, and accepts only named rules. There were no ceilings before, so none was raised by that.

- Ceilings come from one run each. Where nearly every seed is bad, the ceiling is all of them, and only the rule's name guards anything.
- `whatever_fails_no_train_is_shown_wrongly_and_no_message_is_repeated_or_lost_unsaid` allows three cases of a wrong answer that only its sister search has shown. It used to accept anything.
- A seed is judged only as far as its first breach. Four tests were reordered so that the known breach comes last, and none lost an assertion.

| Test | Change | Verdict |
|---|---|---|
| `a_backlog_of_large_messages_is_always_paid_in_time_through_loss_once_uplinks_are_wide_again` | **Was an ordinary test.** Up to 7 of its 200 seeds may now lose savable messages | Allowed. Its world and seeds are the same, 72cf84a4 fails as often (23 against 25 of 2,000), and [a fix was tried](bugs/a-lone-desk-crawls-after-an-uplink-widens.md). It is in the known issues |
| `one_of_several_uplinks_is_missed_while_a_desk_is_unheard_though_another_is_heard`, `drops_count_at_the_one_of_several_veths_that_leads_to_a_desk` | Deleted with the code that they called | Allowed. Receipts cover both cases, whatever the topology. The first has its real scene in the script `close-succeeds-though-one-of-two-cards-is-pulled`. No test has the second's scene |
| `a_loss_notice_is_on_time_on_an_overfull_port_in_any_draw` | It became ordinary, and then an expected failure again, with a ceiling of 5 in 60 | Stricter than at 72cf84a4. It now demands every other promise too |

## Changed with the product's behaviour

Each of these was decided beforehand. The scenes and seeds are the same unless stated.

| Behaviour | Tests and judges | Verdict |
|---|---|---|
| `unsubscribe` stops delivery at the call | About 30 tests, most in `partings.rs`, now demand one `Unsubscribed` from the first missing number and nothing after it. Both judges and the model have rules for a false or missing one | As strict, and several are more exact. `old_messages_that_wait_are_behind_after_their_topic_is_subscribed_to_again` gained a crash, so that its messages still wait |
| A stream that is over a window late gets `Overdue` | About 15 tests demand it in its place, and the rest as before. Forty publishers behind routers may have it only on a stream that took over a window, and must after a second more | As strict |
| A publisher that has yet to answer gets a window, in place of 2 s | Tests in `recordings.rs`, `epochs.rs` and `overload.rs` wait that long. `check.c` allows a recording's notice at that time, and one `Overdue` before it | A later deadline, as decided. The new scene `recording-outlived` reaches it |
| A rewind that falls short says so | Two tests demand the notices that they used to forbid. `check.c` allows one more open notice for each rewind that reaches a crash, and four cases test that | As strict |
| A listed peer counts only once it has answered | The tests of the old timeout, and of multicast making up for a name, are replaced by ones that demand failure. Two calls of `get` that must fail wait 10 s in place of 60 | As strict |
| A publisher that receives nothing always brings its `Loss` | The test that demanded `Blackout` is deleted, since its twin demands the `Loss`. One test of recorded heartbeats now plays them from a known host, and a new one pins the unknown host | As decided |
| `close` returns a receipt, and no longer guesses | Thirteen ordinary unit tests of the guessing are deleted, and 22 of receipts are new. Three tests of `pub` and three scripts expect or accept exit code 3 where they had 1. One test and one script with dead desks expect 3, where they had 0 | As decided |
| Wire format 10 | `wire.rs`, the dissector's test, the fuzzer's layouts and its corpus have the same packets in the new bytes, and unknown sections besides. One greeting was lengthened, so that it reaches its rule again | As strict. `fields.rs` spends a third of its edits on sections, so it draws differently |

## Scenes that were changed

| Test | Change | Verdict |
|---|---|---|
| `the_report_is_the_same_whether_or_not_desks_share_what_they_keep` | Its uplink is narrow for 70 ms in place of 20, since the shorter spell no longer brings parity | Right. It tests the simulator, keeps every assertion, and had failed its own check that the rings are read |
| `a_lost_nak_is_repeated_promptly_while_packets_only_wait` | It replaces a test that came with the linger steps, and allows 50 ms on a crowded path in place of 10 on a calm one | Right, by its author's run: it fails without the mild backoff, and the first version did not. Its check that every message arrives was dropped, and is back |

## As strict, or stricter

- `for_each_seed` replaced serial and parallel loops, with the same seeds. The assertions in the simulator's `rules/mod.rs` fail exactly when the ones that they replaced did.
- The two profiles of nextest are each other's complement, and every step of the old `make test` is in the new one. There are no retries.
- The judge of `replay --onto` lost its allowance for a death before the span. `lineside-check` now demands a notice of an impaired desk that drops a topic.
- The simulator's desks read ahead when they are behind, as the library's do. A packet costs them the same in all.
- The unit tests of the transport have new arguments only. The case of permanent ARP entries moved to a test that asks the kernel.

## Promises that are weaker

| Promise | Now | Decided beforehand? |
|---|---|---|
| What was published 250 ms before `unsubscribe` is delivered | It is named | Yes |
| Nothing comes after `unsubscribe`, as the new rule was meant | Four kinds of message that already wait can still come | No. They are stated |
| The notice for a publisher that never answered comes within about 2 s | Within a window | Yes |
| Under a key, an old recording brings no `Loss` | Only if its host has answered since it booted. Otherwise it brings up to two notices for `>` | Yes, but for the second notice |
| `close` fails if a short outage, a bridge's port or a firewall cost a desk messages | It succeeds, and its receipt says so | Yes |
| The first desks to get unicast fallback keep it | They give way to other hosts while the budget is short | Yes |
| `TooOld` names messages that could not come in time | It names those not shown to be young | Yes |
| A message waits 0.6 ms for its packet unless a link is full | Up to 6 ms while CPU is short | Yes |
| `Overtaken` names no message that was delivered | It may, for a rewind past the window. So may `Overdue` and `Unsubscribed` while a rewind is unanswered | No. It errs safely, and is stated |
| A rewind's notice does not reach before the rewind | It may, past the window | No. It errs safely, and is stated |
