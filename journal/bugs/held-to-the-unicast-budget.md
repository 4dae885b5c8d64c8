# Desks that hear multicast again stay within the unicast budget, and lose messages

Status: fixed

**How it showed.** A switch forgot its groups for 4 ms, on an idle network. Two seconds later 287 of 544 deliveries expired (simulated).

**Cause.** Once a lane had come as a copy, multicast counted as missing until a lane came by multicast. If the feed had gone quiet, none did. The desk was kept off the shadows, on the smallest lease.

**Fix.** Copies that stopped 250 ms ago no longer count. And as soon as a desk finds that only multicast is missing, it reminds the switch of the control group and its lanes together.

**Test.** `desks_that_hear_multicast_again_are_not_held_to_the_unicast_budget`, in the simulator.

**The rest.** With a window of 1 s and 5% loss, the workload of seed 9900139009 still lost messages, with notices, in 3 draws of 40, where it was 19 (simulated). In the one that was traced, desks had multicast back after 0.6 s, and then their catch-up stood still for 0.2 to 0.35 s. That went when desks on narrow paths came to share one allowance: `a_rack_that_its_switch_forgets_is_always_current_again_…` passes its 1,800 draws.

**Attacked by someone else:** 19 fresh draws of the test's workload, half of them varied, lost nothing (simulated). The window of 1 s was not tried.
