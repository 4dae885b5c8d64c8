# A desk that starts on a path that holds packets up is late for over half a second

Status: open

**How it shows.** In seed 9800710, desks start while 60% of their packets are held for up to 140 ms. In 1 draw of 24 (simulated), one is killed about 0.55 s after its start, and still lacks a message that is 250 to 330 ms old. The judge counts that as lost. In the six draws that were looked at, no desk that lived on lost anything.

**Cause.** Most likely the five steps of a start, each of which waits for a packet: a heartbeat, a welcome, the names, where each stream begins, and a fetch. The judge allows a path's delay in a freeze, but not in the 250 ms before a desk is killed. The steps were not timed one by one, and no fix has been tried, since it would take a shorter greeting.

**Test.** `nor_do_desks_that_are_killed_with_delayed_messages_on_their_way`, in the simulator, which is expected to fail.
