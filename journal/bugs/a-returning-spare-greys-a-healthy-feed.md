# A standby that is heard again turns a healthy feed grey

Status: open

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** Members promised 5 s and called `alive` every 2 s. At each of 12 returns of the one that was 100 ms ahead, topics were `Behind` for 20 to 60 ms. 51845137 does not do that.

**Cause.** By reading: its position is dated at its last heard heartbeat (`merge/input.rs`), and the other member then counts only from its last `alive`. It comes from [the rule on who may vouch](../who-may-vouch-for-a-feed.md), which is kept, since the old rule showed old values as live.

**Fix.** None. The standby has numbers that the other member lacks, and the desk cannot date them until it has fetched them. They may be as old as the cut, and the other member may have hung within its lease. To stay live meanwhile would show an old value as live in that case.

**Test.** None. It has no expected failure yet.

**Cost.** None.
