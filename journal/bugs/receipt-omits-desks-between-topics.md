# A receipt omits a desk that follows no topic at the moment

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A desk on `trip.>` was cut off between two trips. It got 0 of 100 messages, and `pub` exited with 0. With no fault, a desk that had got all of a retired topic was not confirmed, so `pub --min-desks 1` exited with 3.

**Cause.** A desk with no wanted stream said that it was not following, and the publisher forgot it.

**Fix.** A subscription that has selected a topic which is now retired keeps the desk following. A desk that has had no topic sends its patterns, and the publisher holds them against every later topic that had a message.

Two simpler designs were rejected. If every desk whose patterns overlap the scope counted, one crashed desk would make every publisher without a scope exit with 3. If the publisher matched patterns at each declaration, it would count topics that never had a message, and work for desks that are about to report anyway. It matches when it forgets a topic, and for the receipt.

**Test.** `a_desk_counts_exactly_if_its_patterns_cover_a_message`, `a_desk_that_got_all_of_retired_topics_is_confirmed`, `a_desk_with_very_many_patterns_counts_if_it_is_cut_off_before_its_first_topic`.

**Cost.** Section 33 of a hello, of up to about 205 bytes, to publishers of which the desk follows nothing and whose scope overlaps its patterns. Such a desk may send one more hello at the close. A silent desk can be counted needlessly if its patterns had to be shortened, or if the matching topic shares a stream and only another topic had messages.
