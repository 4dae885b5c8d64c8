# Desks that start one after another behind a long, lossy tunnel lose messages

Status: open

**Found by:** a tester who attacked the fixes for tunnels, on real processes and busy cores.

**How it shows.** Six desks start 0.6 s apart with a rewind of 2 s, behind an MTU of 1,280, a round trip of 80 ms and 10% loss. They stayed 10 s behind, and lost up to 1,100 messages each, in 4 runs of 4. With no tunnel they lost none.
One run on a later build lost none, and was 6.5 s late. On the fake clock the tunnel costs them 1 to 2 s, and no messages.

**Cause.** On the fake clock, each desk gets next to nothing for its first 0.8 to 1.3 s, while the tunnel is being found. The real loss was not traced. Fragments double the path's loss, and desks that are served by the split multicast never find the tunnel, so they keep the lease that its drops taught them.

**Tried.** The lease started afresh at the first fragment. One real run was 4.8 s late, but the fake clock showed no gain, and on a narrow link every desk would do that at once. It was not kept.

The worst desk is 4.0 to 4.5 s late in four draws on the fake clock, where the test allows 3.3. With sixteen probes at once, after the first short filler, it is 3.4 to 4.5 s. With all catching up split while any desk has a small MTU it is 3.3 to 4.0 s, and with both 3.2 to 3.8 s.
Neither was kept. They do not mend it, probes already [flood full links](size-probes-flood-a-link.md), and one desk's tunnel [must not split the packets of others](one-tunnel-splits-everybodys-packets.md).

**Test.** `a_long_lossy_tunnel_costs_desks_that_start_behind_it_half_a_second` is expected to fail. It shows the delay only.
