# `pub --input jsonl` ended at a topic of over 64 bytes

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** It said "bad name", though topics may have 200 bytes.

**Cause.** It used the check for publishers' names.

**Fix.** It uses the check for topics.

**Test.** `a_topic_of_the_greatest_length_crosses`.

**Cost.** None.
