# `ls` lists 8,769 of 20,000 topics, and gives 0

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 12 runs of 12. Of the last topic it said that no publisher has it.

**Cause.** An observer learns some 700 names in 100 ms, and `ls` printed after 1.3 s whatever it had. `top` counted the names that it had.

**Fix.** `ls` goes on until it has as many as each publisher had declared. If the list stops growing for 2 s it gives 1, and names the publishers. `top` adds up the publishers' own counts.

**Test.** `ls_lists_every_topic_of_a_large_publisher_or_fails`. The tester's case then listed all 20,000, in 6 runs of 6.

**Cost.** About a second more for each 7,000 topics of the largest publisher.

**Attacked by someone else:** 15,013 plain, grouped and state topics at 0, 5 and 20% loss, on real processes. All nine lists had that many.
