# A watcher gives old changes on a stream that is not called stale

Status: fixed

**Found by:** a tester who attacked [an earlier fix](plain-messages-starve-a-watcher.md), on real processes.

**How it showed.** With 2,000 topics and slow frames, changes were up to 1.7 s old, in 3 runs of 14. That fix caused it.

**Cause.** Freshness was the subscriber's, which counts an event as handed over once the watcher has read past it. Its change could still be waiting for the application.

**Fix.** A stream is also stale while a change that is older than `behind_after` may be waiting.

**Test.** `a_stream_is_stale_while_old_changes_wait_that_the_subscriber_has_handed_over`.

**Cost.** None.

**Attacked by someone else:** On real processes, five watchers with slow or uneven frames, on 20 topics and on 2,000, got no change over 0.32 s old on a stream that was not stale (one run of 40 s each).
