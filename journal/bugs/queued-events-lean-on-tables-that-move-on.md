# Queued events lean on tables that move on

Status: fixed

**Found by:** an outside test of streams and limits, on real processes

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After subscribing again, messages 3 s old came with no `Behind`, and `freshness` said current | The lag was capped by the new subscription's age | The queue has a term of its own, with no cap | `old_messages_that_wait_are_behind_after_their_topic_is_subscribed_to_again` |
| A desk with 1,024 unread lives missed the next, with no notice | A life with unread events kept its slot | Its events keep a copy of their names. A life that finds the table full of living ones gets the notice for `>`, and `>` is behind | `a_desk_that_has_not_read_a_thousand_past_lives_follows_the_next`, `a_publisher_that_finds_the_table_full_of_living_ones_gets_a_notice_and_is_behind` |
| One unread message filled the table of names, and brought false notices for `>` | A forgotten name waited until all earlier events had been read | It waits only for events that mention it | `an_unread_event_does_not_keep_the_names_of_other_retired_topics` |
| A slow reader got messages 30 s old | Events expired by the longest window of any publisher, wanted or not | Each expires by its own publisher's, or the desk's if that is longer | `unread_messages_expire_by_their_own_publishers_window` |

**Cost.** An index of names, some 50 bytes for each. With whole names as its keys, it broke the bound on what forged topics may take. [The queue](../the-queue.md) has the options.
