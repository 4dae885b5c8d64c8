# The dissector failed on every other start of Wireshark

Status: fixed

**Found by:** CI, in `tshark_reads_a_lossy_bus_as_the_library_does`, which had passed on the same commit just before.

**How it showed.** Every `Locate` was a malformed packet, in 34 of 60 runs.

**Cause.** A member's level and a locate each had a field called `since`, one a time and the other a subtree. The first to be declared set the type for both, and Lua orders a table afresh at each start.

**Fix.** The level's field is `level_since`. The script refuses to load if one name has two types, so such a clash fails every test of the dissector, every time.

**Test.** `tshark_reads_a_lossy_bus_as_the_library_does`.

**Wrong guess.** That another protocol's heuristic took datagrams of 35 bytes.
