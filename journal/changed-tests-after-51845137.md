# A check of the tests that changed after 51845137

A model that wrote none of these changes read each diff, up to 72c8eb05, and asked whether the test is as strict as before. [A second check](#a-second-check-up-to-1eefb189), by another, goes on from there. The verdicts are from reading. The tests were not run for this.

## Not as strict

| Test | Change | What would mend it |
|---|---|---|
| `overloaded_desks_do_not_fill_the_uplink_that_they_share_with_healthy_ones` | Its limit of 1.2 s on the p99 became an expected failure on both seeds, so nothing bounds that delay. Losses and broken promises still fail it, and the bug has its entry | Its author found it failing in 3 of 5 other draws before the change, so the bug seems old. That is short of the 24 draws and the real attempt that an expected failure needs. An ordinary assertion should also bound the delay |
| `a_replay_that_lacks_the_last_number_is_not_delivered_and_leaves_the_topic_current` | It calls `expect_disagreement`, which is right, since its member leaves an event out. But that only permits a `Disagreement`, and turns off the watchers' regular check | Assert that the `Disagreement` comes |
| The `Memory` rule of the merge's oracle | A topic of messages whose retirement was never told may stay open, as the fix needs. Desks with a `max_unlisted` of 0 keep the old rule, but the others have no bound in its place | Draw a cap between 0 and all names, and require it. The choice of which topic to drop is never run today |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `a_browser_that_stops_reading_is_dropped_and_holds_up_no_other` | A reset counts as the connection's end | As strict. The healthy reader still fails the test if it is reset |
| The worlds of `lineside-calls` | A lapsed member beside a stray server must give `ambiguous`. One server may be far away | As strict: one exact answer replaces another |
| `unsubscribing_leaves_no_gap_before_a_notice_that_waits` | It expects a notice from 1, and no messages | Stricter, like the promise |
| `old_messages_that_wait_are_behind_after_their_topic_is_subscribed_to_again` | The messages wait in a begun batch | As strict. It still proves that they came, and were old |
| `leave` in `receipts.rs` | It picks the farewell to the given publisher | As strict |
| `a_host_without_the_key_cannot_pose_as_a_publisher` | The impostor's `pub` must exit with 3, and not 0 | As strict |
| `ctrl_c_closes_the_stream_and_is_no_loss`, `a_recording_that_was_cut_short_…`, `a_members_death_is_no_loss_…` | They wait for the subscription, in place of a rewind | As strict, and with no new race: `record` subscribes before it creates the file that they wait for |
| `record_an_incident` | Five kinds of the recorder's notes are left out of the comparison | As strict. They are new, and every earlier kind of line is still compared |
| `numbers_may_begin_again_once_the_run_is_finished` | A false `Behind` is no longer expected | Stricter |
| `subscriptions_that_fall_a_window_behind_together_…` | The notice begins at 4, and not 3 | As strict, and right: 3 was published half a second before the longest rewind begins |
| `an_event_that_one_member_left_out_is_delivered_or_disputed` | It requires the dispute too | Stricter |
| The members' worlds | They gain long leases, and lists with no names | As strict. The earlier worlds make the same choices |
| `a_member_whose_source_has_gone_is_stale_until_an_empty_line` | A numbered line must not make the member live | Stricter. The earlier test asserted the bug |
| The NATS bridge's first test, and `a_full_disk_holds_nothing_up_and_fails_the_close` | Each gains an assertion | Stricter |
| Tests that build a `Hello`, call `take_notice` or `Arrival`, or read an archive | They follow a changed signature, or a new section on the wire | As strict |

## A second check, up to 1eefb189

This covers the first reader's own changes ([the stricter judges](stricter-judges.md) and [the unsteady tests](unsteady-tests.md)), the later changes, and the documents' promises. It too is from reading alone.

### The three that were not as strict

| Test | Now |
|---|---|
| `a_replay_that_lacks_the_last_number_…` | Mended. It asserts the `Disagreement` |
| The merge oracle's `Memory` rule | Mended. `max_unlisted` is 0 or 1 in random worlds, and bounds the topics that may stay open |
| `overloaded_desks_do_not_fill_the_uplink_…` | Partly mended, and still weaker. See below |

### The two expected failures

When a change makes a test fail, the test may become an expected failure only after 24 draws before and after the change, and a real attempt at the bug. **Both bugs are old, and attempts at both failed, but neither test has a record of the 24 draws.**

| Test | What is weaker | The evidence |
|---|---|---|
| `overloaded_desks_do_not_fill_the_uplink_…`, in `lineside-sim/tests/virtual_machines.rs` | A healthy desk's p99 had to be under 1.2 s. Both seeds may now miss that, and only 5 s fails the test. Its workload and seeds are unchanged, and a loss or a broken promise still fails it | The bug is old: 51845137 failed 3 of 5 other draws, and the new code 2 of 4. That is too few to show that it has not grown, and the worst p99 in its entry has gone from 2.8 to 4.8 s. There were [trials against overload](recovery-under-overload.md), and none shipped |
| `two_hundred_desks_lose_nothing_though_…_policer`, in `lineside-sim/tests/unsaved.rs` | A loss that could have been saved used to fail it. Now 3 seeds of 9 may have one, of any size. The ceiling on other losses fell from 7 to 4, but that is the milder fault | The bug is old: 51845137 has it in 2 of 23 seeds. The new code has it in 1 of 9, and in none of 12 in another survey, so the ceiling is three times what was seen. [One attempt at it](recovery-under-overload.md#two-tests-that-passed-only-on-their-own-draws) failed. It should have 24 draws and a `loses_at_most` |

### Looser in time

| Test | Verdict |
|---|---|
| `a_link_that_blocks_does_not_hold_up_the_other` | The desk is now read during the flood. So the flood may take 40 s, where the unread desk's window allowed about 10. A publisher that waits for the narrow link would need over an hour, and still fails. One that is only a few times slower now passes |
| That test and `every_promise_is_kept_under_every_fault` | They run alone. Their assertions are the same, but they no longer meet the load of other tests |
| `api.c` | Each case has 60 s, where all had 60 s together. That only guards against a hang, and no check has changed |

### Excuses in new tests

These apply only to worlds that are new, so the earlier worlds are judged as strictly as before, or more so. But each was added after a failure.

| Excuse | Verdict |
|---|---|
| Histories: a denied topic whose publisher is gone, or keeps no history, needs no `Loss` | It hides an open bug. That has its entry in the known issues, but no expected failure |
| Histories: a denied topic need not be `Behind` after `Closed` | Narrow. It lifts only the rule on freshness, and the missing messages must still be named at the end, unless the excuse above applies |
| Histories: a spare host's epoch that the desk never heard needs no notice | It is a gap with no notice of its own. `history.md` gained the same exception, and it is not in the known issues |
| Histories: in a crash loop, a number that a member replays need not come | **Too wide.** It exempts every message that any member published later than its source made it, which ordinary lag does too. So the rule `OnDisk` is largely off for feeds in those worlds. A notice is still required. It should exempt only a number that was first saved after the desk had passed it. The case has no entry in the known issues |
| Archives: `a_replay_with_no_flaw_…` never deletes a run's last segment | It avoids an open bug, in which a replay wrongly exits with 0. That has its entry, but the test was narrowed and did not become an expected failure |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `lineside-check` | Stricter. `Behind` on `>`, `Overdue`, a backlog that is given up and a short outage each excuse less, and each has a new test |
| `behind_on_the_wildcard_may_hand_over_to_new_topics_…` | As strict. Its late case moves from 4.4 to 4.7 s, since its subscriptions are now new. What it used to allow for known topics is now a breach |
| `outside/check.c`, `judge.py` and the stress test's `check.cc` | Stricter. Each changed condition excuses less, or owes more |
| `test_only_a_slow_application_hears_late_…` | As strict. Its earlier record is now a breach, in a new test |
| `a_backlog_may_be_given_up_…`, and the two tests with `loses_at_most` | Stricter |
| The rules on order and freshness in `lineside-history-sim` | Stricter in the earlier worlds, which also gain four rules |
| `a_desk_that_leaves_before_its_first_report_…` | Sound. It asserts that the desk has asked for no token |

The other changes to tests' folders, `outside` and `workloads` showed no weakened test that had not been reported. Only two Rust tests' names have gone, and both were replaced by stricter tests.

### Promises that are weaker than they were

From the changes to `promises.md`, `availability.md`, `state.md`, `security.md`, `history.md`, `requests.md`, `audit.md` and `browsers.md`.

| Document | What is weaker | Why |
|---|---|---|
| `history.md` | An epoch that ran from another folder joins those that can be missed with no notice of their own | A new exception. The earlier text did not exempt it |
| `history.md` | Epochs can come out of order after a backup is copied into a used folder, if the clock was slow | A new exception to the order of epochs |
| `history.md` | A run that was set too high leaves a durable desk `Behind` until it has a new bookmark | A new limit |
| `history.md` | A desk waits with no limit for a busy or slow history, and 30 s for a hung disk. It used to get a `Loss` after 10 s. It holds back 64 MiB in all, and not 32 for each publisher | The price of fixes. The wait replaces a needless loss |
| `history.md`, `audit.md` | Data can outlast `history_age` and `audit_keep`, since only running time counts | The price of a fix. It matters to anyone who must delete by a date |
| `availability.md` | Among 24 or more publishers, `alive_within` must be 500 ms to avoid false alarms, and not 250 | The earlier text gave one figure for every bus |
| `availability.md` | A member that is refused a topic by address alone counts for the whole feed until an allowed one is heard | A new exception, which is in the known issues |
| `requests.md` | Requests wait 350 ms after a server's crash, and not 50 ms and a round trip | The price of a fix |
| `browsers.md` | A feed of messages that `--expect` does not name may close without turning the page grey | A limit that was not stated before |

Nothing in `state.md` or `security.md` is weaker, beyond short new waits before a watch is complete. In `promises.md`, the live feed's priority now lasts until it has its earlier rate back, and not until it has made up for a pause. That is a different rule, and reading could not show which is the stronger.

## The last two changes

These were read by someone who wrote neither.

- **`a_clock_that_was_put_right_corrects_its_epochs_times_at_the_next_start`** now gives its second start the right time, as its name says. Its assertions are unchanged. It is as strict.
- **`a_recording_that_begins_late_or_has_a_cut_gives_the_live_values_that_the_recorder_had` is weaker.** It is now an expected failure where the replay has a live value and the recorder had none, in up to 11 seeds of 60. Four show it. Every other difference still fails it.
  The replay behaves as it did. The recorder used to be wrong in the same way, so the two agreed, and only the recorder has been mended. Nobody has tried to mend the replay, and other draws were not run.

## A third check, from b7a23f1a to 3962a591

A model that wrote none of these changes read them, and the changes to the documents. Nothing was run, so the account of each seed is its author's.

### The judge of `lineside-history-sim`

None of the three changes hides a bug that reading could find. The first two lift only the rule `OnDisk`, so the message must still be named in a notice. Each excuse is a little wider than its reason.

| Change | Verdict | The narrowest right rule |
|---|---|---|
| In a crash loop, a number need not come if it was first saved after the desk gave it up | **Stricter for feeds, and weaker in two cases.** Ordinary lag no longer excuses a number. But the excuse now reaches plain publishers, and `given_up_at` ignores the stream, so an exact notice excuses the same numbers in the epoch's other streams. It also covers a message that was waiting in memory for the disk, which a history must serve | Apply it only to a feed, and only to a member that first published the number after the desk gave it up |
| A member owes no number that all its processes had jumped over, unsaved, when the desk gave it up (seed 202589) | **Weaker, and right.** `history.md` says that a range which no member has gets `NoMember` and is not asked for again. No desk can know that a later process will replay it. But the excuse outlives a crash of the desk that undoes the notice, so a desk that resumes may give the number up again though it is on disk by then | Keep `jumped_over` in the `Judge`, which goes back with the bookmark |
| `knew_before` counts later messages only from an epoch that had published nothing before the missed one (seeds 618, 82417 and 82465) | **Weaker, and right.** The missed epoch was cut off from its birth to its crash, and its folder was never served again. The stand-in's copy was older than that epoch, so nothing that the desk could reach knew of it. It is a gap with no notice, but `history.md` already exempted an epoch that left no mark in the folder. Where epochs do not overlap, the rule is unchanged | Count an overlapping epoch too, if its folder was copied after the missed epoch began |

### Other tests that are weaker

| Test | What is weaker |
|---|---|
| `a_starved_crowd_that_is_late_to_join_its_lanes_need_not_fetch_the_first_messages` | It required that the crowd send no request. The wait that ensured this [was deleted](first-messages.md), since a publisher must not wait on receivers. Its two successors keep the loss and the time limit, and add delivery within 300 ms. Nothing now bounds the crowd's requests. On full cores, two real runs of three froze for longer without the wait, and that has no entry in the known issues |
| `a_rewind_over_a_crash_that_its_witness_was_cut_off_from_gets_a_notice` | It is no longer an expected failure, and it is stricter: it wants the `Loss`, after four lengths of cut. But its hosts now answer with ICMP. The scene without that is still an open bug, which has its entry but no expected failure |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `overloaded_desks_do_not_fill_the_uplink_…`, `a_recording_that_begins_late_…`, `pub_leaves_the_lines_after_one_…` and `a_folder_whose_attributes_have_changed_…` | Stricter. Each was an expected failure, and keeps its scene, seeds and limits. The test of `pub` gains a case and an exact answer |
| `a_replay_with_no_flaw_…` | Stricter. It may now delete a run's last segment |
| `after_a_write_fails_the_log_goes_on_beyond_a_hole` | As strict. It waits until the segment has been made, so that deleting it does make a write fail. It still needs the hole, and a message after that |
| `a_publisher_reads_to_the_end_of_a_standing_queue_…` | Stricter. The read is now interrupted for 100 ms |
| `a_subscriber_that_is_seconds_behind_reads_only_one_batch_ahead` | Stricter. It has a second case, and exact counts |
| The unit tests in `rhythm.rs`, `batch.rs`, `controller.rs` and `catch_up/mod.rs`, and `tests/wire.rs` | As strict. They follow new signatures and sections, and keep their cases and limits |
| The harnesses and the simulator | As strict. Port checks and slowed cores are off unless a test asks for them |

No existing workload, and no rule of `lineside-check`, has changed.

### Promises that are weaker than they were

| Document | What is weaker | Why |
|---|---|---|
| `promises.md` | A crash in a partition may bring no notice, if the host never answers and there is no successor | A new exception, for what is left of an open bug. It is still in the known issues, and the bus does more than it did |
| `promises.md` | A subscription that begins long after a crash can get the notice for `>`, if the dead publisher's host was out of reach. The bound was about 250 ms | The price of that fix. Linux's limit on ICMP errors can cause it too, which only [the bug's entry](bugs/a-witness-that-was-cut-off-hides-a-crash.md) says |
| `requirements.md` | Repair may add 0.7 to a low-rate lane, where the most was 0.4. A busy desk needs up to 50 more open files | The price of parity on thin lanes, and of more sockets |
| `browsers.md` | A publisher of plain messages that `--expect` does not name can turn the page grey | A limit that was not stated before |

One exception has gone: a low-rate feed no longer keeps its first messages for up to 3 s.

### Two later changes

These were read by someone who wrote neither.

- **`an_age_is_right_however_the_message_comes_…`** has 49 desks in place of 21 where there is a queue, since small audiences no longer get parity ahead. The audience is there only so that some messages are decoded, which it still asserts. It is as strict.
- **The test of a starved opening** is as it was at 51845137, since [the wait is back](first-messages.md).
