# A desk that starts on a path that holds packets up is late for over half a second

Status: open

**How it shows.** In seed 9800710, desks start while 60% of their packets are held for up to 140 ms. In 1 draw of 24 (simulated), one is killed about 0.55 s after its start, and still lacks a message that is 250 to 330 ms old. The judge counts that as lost. In the six draws that were looked at, no desk that lived on lost anything.

**Cause.** In one traced draw, desks knew where their streams began 0.1 to 0.2 s after their start. Up to 130 ms more passed before the first fetch, and the lease then took 0.1 to 0.2 s to grow past 200 kB a second, for messages of up to 20 kB. The judge allows a path's delay in a freeze, but not in the 250 ms before a desk is killed. Requests are now [repeated sooner](long-lossy-path-called-silent.md), which does not mend it.

**Test.** `desks_that_are_killed_with_delayed_messages_on_their_way_lose_nothing_while_healthy`, in the simulator, which is expected to fail.
