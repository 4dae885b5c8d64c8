# With all 1,080 desks on one starved machine, the bus collapses and some notices are wrong

Status: open

**How it shows.** One run of `lineside-lab run workloads/peak.toml --rate-div 10000`, at b0d63e6: 1,120 real processes on kernel multicast and 8 cores, of whose time about a third was stolen. One desk spent 96% of the run waiting for a core,
14 publishers opened late, and 209 desks subscribed up to 36 s late. Of 792,095 deliveries 712,023 were lost. The checker counted 246,123 gaps that were untold, told late or named twice, 2,110 notices that came too soon, and **277 messages out of order or repeated.**

**Cause.** The machine cannot carry even the heartbeats and reports, which are 900,000 packets to read in a second whatever the rate. Desks then took living publishers for dead, and gave open notices.
We infer that the 277 came when those lives were heard again, after notices that had named them. The report showed no example, so that is not traced.

**Tried.** Nothing. It needs a machine with the cores, or `--json` on a starved one, to keep the examples.

**Test.** None.
