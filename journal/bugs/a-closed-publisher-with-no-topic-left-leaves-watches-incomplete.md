# A publisher that retires its state topic and closes leaves watches incomplete

Status: fixed

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** Nine seconds after the close, every open wildcard watch waited for it, and still did 26 s later. 51845137 does the same.

**Cause.** A witness tells of the most state topics that it saw, and the desk compared that with the latest count.

**Fix.** The desk keeps the most too. An epoch that it heard close has no state that it has not heard of.

**Test.** `a_publisher_that_retires_its_only_topic_and_closes_leaves_watches_complete`.

**Cost.** None.
