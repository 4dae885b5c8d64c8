# An open watch is fresh beside a lapsed publisher with no topic

Status: fixed

**Found by:** an outside test of the core.

**How it showed.** A publisher had retired its last train and lost its source. The watch stayed complete and fresh.

**Cause.** Only publishers with a stream in the watch had to be live.

**Fix.** So must those that have had one, and those that have never declared any topic.

**Test.** `an_open_watch_is_not_fresh_while_a_publisher_with_no_topic_has_lost_its_source`.

**Cost.** A watch that begins later does not know that a publisher's retired topics were of its kind.
