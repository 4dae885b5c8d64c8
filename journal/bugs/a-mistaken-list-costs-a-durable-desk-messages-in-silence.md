# What a mistaken list denies a durable desk is never named

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** 82 messages never came, and no run had a `Loss`. If the list was mended while the desk ran, its notice named 60 delivered messages.

**Cause.** The floor passed refused messages, and the bookmark kept no note. The live subscriber's notice knew nothing of the bookmark.

**Fix.** The bookmark keeps the refused ranges, and they are named once a publisher of that name may publish the topic. A live notice is cut to what has not come from the bookmark or a history.

**Test.** `the_rules_hold_in_wider_worlds`, with `MistakenList`.

**Cost.** An offender's `Closed` waits for one visit to its history.
