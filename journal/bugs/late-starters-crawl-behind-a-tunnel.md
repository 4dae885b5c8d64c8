# Desks that start one after another behind a long, lossy tunnel lose messages

Status: open

**Found by:** an attack on the fixes for tunnels, on real processes whose cores were busy.

**How it shows.** Six desks behind an MTU of 1,280, a round trip of 80 ms and 10% loss each way start 0.6 s apart, with a rewind of 2 s. They stay 10 s behind for some 15 s, and lose up to 1,100 messages each, with notices, in 4 runs of 4. Without the tunnel they lose none.

**Cause.** Inferred. Desks that are served by a split multicast never find the MTU themselves, so their losses are never forgiven, and they keep the narrow lease that the tunnel taught them.

**Tried.** No fix. The simulator has no rewinds, and six workloads with cuts or restarts in their place did not show it.

**Test.** None.
