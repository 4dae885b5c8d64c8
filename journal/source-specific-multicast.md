# Source-specific multicast, when nobody knows the publishers

**Problem.** Many routed networks carry only joins that name a sender. The bus finds publishers by hearing them on the control
group, so a desk must name them before it can find them.

**Options.** Only the first was built.

1. **A list of publishers' hosts in the settings; every group is joined for all of them.** It lives wholly in the transport.
   It costs the network up to groups × sources entries.
2. The list for the control group only; each lane is joined for its own publisher. One entry for each lane, which is forty times
   fewer with forty hosts. The protocol would have to say whose each group is, and every transport to follow. This is the next
   step if a router's table is the limit.
3. An any-source control group, and lanes by source. No list, but it needs the rendezvous point that such networks exist to avoid.

**Measured** on one busy machine, as the whole run of `lineside doctor`, which joins 1,024 groups on the loopback interface:
19 ms for any source, 27 ms for 10 sources, 70 ms for 40. The host is not the limit. A socket may name only ten sources for a
group, so each ten have their own sockets.

**What failed.** The first test listed 40 sources, and the desk heard nothing. With 32 it works. The Linux bridge appears to keep 32
sources for a group on a port and to ignore the rest, with no error at the host. Forty publishers on forty hosts are
therefore too many for Linux bridges, and real switches have limits of their own.

**Not shown.** The test kernel has no multicast routing. The routed tests use nftables, which forwards a group unless the time to live is 1.
It first counted the time down too, but a user namespace may not rewrite packets. PIM has never been tried.
