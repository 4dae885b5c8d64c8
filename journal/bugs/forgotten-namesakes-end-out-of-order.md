# Two forgotten topics of one name end in the wrong order

Status: fixed

**Found by:** the random worlds with retired topics and slow readers

**How it showed.** After a pause of over two windows, a desk got `Retired` for the later topic of a name, and then a notice and `Retired` for the earlier one (fake clock, one world of 256).

**Cause.** A publisher joins the tombstones of neighbouring topics, and the joined one takes the last one's place in the catalog. So an earlier topic's tombstone can come after a later one's. `learn_names` acted on a page's tombstones before it acted on the page's count of all that is forgotten.

**Fix.** The count goes first, and forgets the topics in the order of their retirements.

**Wrong guess.** Four earlier scenes passed, because the stream was being followed, and the silence had already settled the first topic. It takes a stream that still waits for its start.

**Cost.** None.

**Test.** `forgotten_topics_of_one_name_end_in_order_though_the_catalog_lists_the_later_first`.
