# The dissector can crash tshark

Status: fixed

**Who found it.** `tshark_reads_a_lossy_bus_as_the_library_does`, which failed in 11 of 14 runs once the heartbeat had gained a field.

**How it showed.** tshark died of SIGSEGV part-way through its output. The test saw only a line that was cut short, so the first guess was that the new field was parsed wrongly. Under a debugger it did not crash.

**Cause.** The heuristic called the dissector through Wireshark (`lineside.dissector:call`), which nests one Lua call in another. That crashes at some sizes of Lua's heap, so it seems to be a garbage collection at the wrong moment. Any new field could bring it out.

**Fix.** The heuristic calls the function directly. On one capture, with 40 sizes of heap, there were 20 crashes before and none after.

**Test.** The same, which also says when tshark has crashed.
