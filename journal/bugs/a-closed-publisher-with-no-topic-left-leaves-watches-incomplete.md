# A publisher that retires its state topic and closes leaves watches incomplete

Status: open

**Found by:** an outside test of the fixes to the core, on real processes.

**How it showed.** Nine seconds after the close, every open wildcard watch waited for it, and still did 26 s later. 51845137 does the same.

**Cause.** By reading: a witness keeps the most state topics that it saw (`publisher/presence/witness.rs`), and the desk the latest count, so `has_unheard_state` holds.

**Fix.** None has been tried.

**Test.** None. It has no expected failure yet.

**Cost.** None.
