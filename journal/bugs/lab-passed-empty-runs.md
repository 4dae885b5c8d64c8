# The lab passed a run in which nothing arrived

Status: fixed

**How it showed.** With an MTU of 100 at every desk, `lineside-lab sim` lost all 1,944 owed messages with no notice, printed "PASSED: every promise kept; 0 deliveries", and gave 0.
It also passed runs that lost messages seconds after a tunnel of a size that the bus supports had appeared.

**Cause.** A fault that sets `mtu` impaired for as long as it lasted, which lets off everything, and the verdict asked for no delivery.

**Fix.** A run in which nothing that was owed arrived is `NOT PROVEN`, and gives 2. A tunnel of 1,280 bytes or more counts as a fault of one second.

**Tests.** `a_run_in_which_nothing_arrives_is_no_pass`, `a_tunnel_excuses_only_its_first_second_and_the_recovery_from_it`.

`forget` and `drops` still impair for as long as they last if copies may not fit `unicast_budget`, if anything has crashed, or if trouble began before the feeds. That now excuses delay, and loss only as any fault does.

**Attacked by someone else:** A run in which nothing was owed passed with 0 deliveries, and now gives 2 (`a_run_in_which_nothing_is_owed_is_no_pass`). `forget` and `drops` were brought under the rule for tunnels
(`a_lack_of_multicast_excuses_only_its_beginning_if_desks_and_publishers_have_met`). A run in which only some desks get nothing [passed too](lab-excuses-impaired-desks.md).
