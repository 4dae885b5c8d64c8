# A check of the tests that changed after 51845137

A reviewer who wrote none of these changes read each diff, up to 72c8eb05, and asked whether the test is as strict as before. The verdicts are from reading. The tests were not run for this.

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

## Not checked here

The reviewer's own changes, which [the stricter judges](stricter-judges.md) and [the unsteady tests](unsteady-tests.md) describe, need another reader.
