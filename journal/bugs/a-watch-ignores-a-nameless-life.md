# A watch stays complete without a publisher that left before naming its topics

Status: fixed

**Found by:** a review. It was then shown under a fake clock.

**How it showed.** A publisher loaded a watched topic and left, and its names never reached the desk. The watch stayed `Synced`, with none of its keys and no word of it. A desk that had the names was `Unsynced`, and waited for it.

**Cause.** The watcher looked for a stream named `>` in the subscriber's notice, and found none.

**Fix.** The subscriber now lists each life that has gone with topics of state unnamed. A watch that expects nobody, and has a wildcard or no stream, waits for that publisher until a life of it is complete, or `forget`.
A life is listed when it gets the notice for `>` and lacks names, which with no key includes one that never answered. It is also listed when a publisher that saw it end counted more topics of state than the desk did.
That covers one that began and left within a cut, and one that was known and declared a topic in the cut. A plain job that was missed undoes no watch.

**What no bus can mend.** Under a key, a life that answered nobody. All that anyone has of it is its heartbeats, none of which depends on anything that was chosen since the watch began.
A recording of them gives every process the same bytes at the same times. If the watch waited, whoever lacks the key could undo every watch for good, and a recording may have an effect only while it is played.
`watch_expecting` covers it. So it does [a life that no living publisher heard](heard-and-never-admitted.md).

**Test.** In `scenes/endings.rs`, from `a_watch_waits_for_a_publisher_that_left_before_naming_its_topics_…` on. `and_for_such_a_one_under_a_key` (an expected failure at the time).

**Cost.** The wire changed: a heartbeat that tells of an end, and each end in an answer, is a byte longer. Such a watch also waits for a publisher whose topics it would not have selected. On a bus with no key, a recording or a forgery has that effect too.
After a cut the watch may be complete for up to a second, until the other publishers have been asked. It is [not fresh](fresh-just-after-a-cut.md) meanwhile.

**Attacked by someone else:** real processes. A job with no watched topic ran twice during a desk's pause or cut of 13 s, and the second run lingered and was complete. The watch then waited for that job for as long as it was observed, 8 s: 7 of 8 after a pause, and 4 of 4 after a cut. With only the second run it was complete.

**Checked by someone else:** the argument holds for a life that answered nobody. It does not cover one that answered a witness which [then died too](the-last-witness-dies.md). On the fake clock the subscriber had the notice for `>`, and the watch was complete and fresh without that life's keys. That has since been mended.

**In the end.** The same date lets a watch wait under a key too ([why](../unseen-lives.md)): `under_a_key_a_watch_waits_for_a_publisher_that_crashed_without_ever_answering`.
