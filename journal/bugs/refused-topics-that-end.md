# A refused topic stays behind for good, or its notice names delivered messages

Status: fixed

**Found by** an outside check of clients' records, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A topic was retired while refused, its publisher restarted, and the list let it in. It stayed `Behind` | Only that epoch's close, or a publisher that has the topic, ended the wait | So does letting in an epoch that has been replaced | `a_topic_that_was_retired_while_refused_is_not_behind_once_its_replaced_publisher_is_let_in` |
| Found beside it: the offender restarted and then closed, and the topic stayed `Behind` | The same | A refused successor's close counts for the epochs that it replaced | `a_topic_that_is_taken_away_is_not_behind_once_the_offender_has_restarted_and_closed` |
| A retired name was declared again while refused. Its notice began at 1, and named messages that had been delivered | A new topic was refused from the start of its stream | It is refused from the stream's cursor | `a_name_declared_again_while_it_is_refused_gets_a_notice_of_only_its_new_messages` |

These cost nothing.
