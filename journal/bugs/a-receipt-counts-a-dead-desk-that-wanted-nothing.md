# A receipt counts a dead desk that wanted nothing

Status: open

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** A killed desk with 60 exact topics, or a killed watcher, was `unheard` for a topic that it had never followed, and `pub` gave 3. 51845137 gives 0.

**Cause.** By reading: a hello carries at most 200 bytes of patterns, so more are widened to a common prefix, and a watcher's are not marked as being for state. That change is kept, since without it a desk that lost everything was left out.

**Fix.** None has been tried.

**Test.** None. It has no expected failure yet.

**Cost.** None.
