# `watch` gives 0 after whole topics or epochs are lost

Status: fixed

**Found by:** an outside test of members and keyed state, and one of clients.

**How it showed.** `watch` exited with 0 after a feed's `Loss` for `>`, after retired topics had expired in a pause, and after a publisher's whole epoch had passed in a cut.

**Cause.** A loss was counted only if it put a stream out of date.

**Fix.** It also counts if a watch that has been complete may have been owed the topic, and so does an epoch whose changes came and which ended with no state shown.

**Test.** `a_watcher_counts_a_gap_in_which_a_whole_topic_may_have_lived`, and `unseen_words.rs` in `lineside-state`.

**Cost.** None was seen.
