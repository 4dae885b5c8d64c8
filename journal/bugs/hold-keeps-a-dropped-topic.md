# A desk keeps messages of a dropped topic for good if their publisher dies

Status: fixed

**How it showed.** In a random world on the fake clock, the hold never emptied. By hand: a desk with gaps dropped a topic, and its publisher crashed with no successor.

**Cause.** The window's passing settled what was owed, but a topic was let go only when its publisher was next heard.

**Fix.** It is let go with the open notices.

**Test.** `what_is_held_of_a_dropped_topic_is_let_go_though_its_publisher_has_died`.
