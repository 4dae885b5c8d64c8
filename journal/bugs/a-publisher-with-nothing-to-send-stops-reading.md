# A publisher with nothing to send stops reading its queue

Status: fixed

**Found by:** CI, where `a_publisher_reads_to_the_end_of_a_standing_queue_before_it_answers` failed once. It had passed in every earlier run.

**How it showed.** The publisher answered hellos before it had read to the end of a queue that had stood for a minute.

**Cause.** The fix for [a held-up `publish`](recovery-holds-up-publish.md) ended every read after 20 ms of wall time. A thread that loses its core in the middle of a read then stops early, though no message waits. So the test had come to depend on the machine's speed.

**Fix.** The limit applies only while messages wait to be sent, which is its purpose.

**Test.** The same test. Its socket now also takes 100 ms over the first read, so it fails every time without the fix.

**Cost.** None was seen.
