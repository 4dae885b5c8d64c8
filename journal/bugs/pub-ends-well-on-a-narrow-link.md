# `pub` gives 0 when its link could not carry its messages within the window

Status: open

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `lineside pub < file` of 60 MB, on a port of 20 Mbit/s, gave 0. The only desk got 94,000 of 250,000 messages, and notices for the rest.

**Cause.** Nothing expired unsent. The kernel accepted all 50,001 packets within a second, and the port's queue then dropped 42,306, which a sender is not told. In 10 s that port carries 25 MB.

**Fix.** None. `--rate` keeps a file within its link.

**Tried.** Only the counters were read, and no fix was built. `pub` has no backlog to wait for. If the queue is in a switch, only the desks know, and their reports are those of a slow desk, which must affect only itself. If it is in this host, `IP_RECVERR` would show the drops. But most drops are repaired, and that option changes how every publisher sends.

**Test.** `pub_does_not_end_well_if_its_link_was_too_narrow`, which is expected to fail.

**Cost.** None.

**Attacked by someone else:** not yet
