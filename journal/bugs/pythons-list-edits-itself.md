# Python's list edits itself, and hides old messages

Status: fixed, but what a list has yet to be given expires after a window, with a notice. An outside test of the fix found that, and `test_a_list_keeps_its_messages_however_slowly_it_is_read` shows it

**Found by:** outside tests of the clients, on real processes.

| How it showed | Test in `test_lists.py` |
|---|---|
| `backlog = watcher.poll(0); backlog += subscriber.poll(0)` lost 50 alarms of 50 with no notice, and repeated 20 changes | `test_a_watchers_list_keeps_what_was_added_to_it` |
| A dead publisher's topics ended `Behind, Behind, Current` | `test_behind_and_current_alternate_in_a_loop_that_is_slow_over_them` |
| Changes up to 34 s old came with no `Stale`, if one fell due before the loop or the loop called `watch` | `test_a_watchers_list_gives_stale_before_its_first_old_change` |
| A `break` dropped the rest of the list | `test_the_next_poll_has_what_a_loop_left_unread` |
| Messages 4 s old came under a `max_age` of 0.2 s | `test_a_loop_is_given_no_message_that_passed_its_max_age_in_the_list` |
| After a pause of 3 s, `for` lost 1,220 of 1,500 messages of 1 MB. A watcher never caught up on large values, or on 2,000 topics of small ones | `test_a_backlog_of_large_values_is_copied_one_value_at_a_time` |

All of these failed without the fix.

**Cause.** A batch was copied and judged once. A loop then put notices into the list, or cut it short, by counting from its end. `for` copied 256 events, which could outlast the time for which they had been judged, and gave all but one back.

**Fix, options and cost.** [Each event is taken from Rust's batch as the program reaches it](../judging-at-hand-over.md).
