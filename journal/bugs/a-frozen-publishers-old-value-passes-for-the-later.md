# A frozen publisher's old value passes for the later one

Status: open

**Found by:** an outside test of the core.

**How it showed.** A publisher's machine stood still with its clock for 6 s, in which another put a later value. A desk that began after the thaw showed the old value as live once the other had died.

**Cause.** A snapshot's ages are by the publisher's clock.

**Fix.** None has been tried. The new desk gets the same datagrams as if the publisher had been born and had put 6 s later, so the publisher would have to learn of its own freeze from its peers' uptimes.

**Test.** None.

**Cost.** None was seen.
