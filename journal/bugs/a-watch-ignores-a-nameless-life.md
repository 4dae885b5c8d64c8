# A watch stays complete without a publisher that left before naming its topics

Status: partly fixed

**Found by:** a review. It was then shown under a fake clock.

**How it showed.** A publisher loaded a watched topic and left, and its names never reached the desk. The watch stayed `Synced`, with none of its keys and no word of it. A desk that had the names was `Unsynced`, and waited for it.

**Cause.** The watcher looked for a stream named `>` in the subscriber's notice, and found none.

**Fix.** On that notice, if the life kept state, lacked names, and had answered or closed, a watch that expects nobody and has a wildcard or no stream waits for that publisher. That lasts until a life of it is complete, or `forget`.

**Still open.** The watch stays complete, naming only the others, in two cases. `watch_expecting` covers both.
- The life crashed without ever answering. Counting those was tried: recorded heartbeats then kept a watch from ever being complete.
- The desk learns of it only from a publisher that saw it end: after a cut, or with a key if it never answered. That publisher does not say whether it kept state, so any plain job that was missed would undo every watch for good. A flag on the wire would mend it, and was not tried.

**Test.** `a_watch_waits_for_a_publisher_that_left_before_naming_its_topics_until_it_is_back_or_forgotten`. Expected to fail: `so_it_does_for_one_that_crashed_without_ever_answering`, `and_for_one_that_began_and_left_during_a_cut`.

**Cost.** Such a watch also waits for a publisher whose topics it would not have selected. On a bus with no key, a recording of one's close has that effect too.
