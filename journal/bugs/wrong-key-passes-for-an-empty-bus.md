# With the wrong key, a watch calls itself complete, empty and fresh

Status: fixed

**Found by:** a tester of the clients suspected it, and real processes showed it.

**How it showed.** A `LiveMap` with another key than its publisher's, or none, had no entries. Its watch expected nobody, and was complete and fresh. Only the log said why.

**Cause.** A watcher is not told `Deaf`, and took a bus that it could not read for one with no publishers.

**Fix.** While a desk hears no publisher, and has had traffic under another key since it last did, no watch is complete, and its lag grows. Beside a publisher that it can read, such traffic still counts for nothing, or anyone could grey every screen.

**Test.** `a_desk_that_hears_only_another_key_does_not_take_the_bus_for_empty`.

**Cost.** On a bus that really has no publisher, one stray datagram under another key keeps watches from being complete until a publisher starts. If a publisher under another key outlasts all of its own, `record` gives 3 though it lacks nothing: that one could be a successor.

**Attacked by someone else:** On real processes, no wrong-key desk with multicast was complete (0 of 20), and one watch stayed complete through a rotation and beside a stray publisher. But of desks with `peers` and no multicast that start four at a time, 15 of 24 were still complete and empty, and 13 of those had logged nothing after 7 s; none of 3 was when alone. The likely cause is that the 50 answers a second to such knocks go to the same desk each time.

A second attack on real processes found that the fix misleads `record`: beside a publisher under another key, once its own have closed, it says that it stopped behind and exits with 3 (6 of 6; none of 6 before the fix, or without the stranger). In one run each, a watch there stayed incomplete after `forget`, and one `pub` under the wrong key left a watch on an empty bus incomplete until a publisher came, as the cost says. In two runs a watch and `get` held through a rotation, and a desk that had missed it recovered when given the file.
