# Forty busy publishers that start together may swamp a router in sparse mode

Status: open

**How it showed.** Before [the quiet start](../routers.md#a-quiet-start), forty publishers across two emulated routers lost 1,079 deliveries of 27,887. A publisher whose copies would pass 64 KiB a second skips the quiet start,
and every publisher at the peak is one. That has not been run in a crowd.

**Cause.** Each packet of a new sender and group takes the rendezvous point's processor until its tree stands, and first heartbeats queue behind them.

**Tried.** Nothing aimed at it. A desk that hears one of them now [looks for the rest by unicast](publisher-shut-out.md), and is `Behind` meanwhile. `sources` avoids the rendezvous point.

**Test.** None. It takes emulated routers, which [cannot carry such a load](../routers.md#the-routers-in-the-test), and the simulator has none.
