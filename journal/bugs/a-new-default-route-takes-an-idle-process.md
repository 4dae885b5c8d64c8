# A new default route takes a process off the right network

Status: open for a second card, and fixed for a tunnel

**Found by:** a check of [following the network](../following-the-network.md), on real processes.

**How it shows.** A desk waits for its first publisher, with no `interface`, and another network takes the default route. The desk moves there, is `Deaf`, and gets 0 of 20 messages where the first release got all.
A publisher with no desk on another host fails with `CannotSend`, so a bus on one host stops. Neither is silent.

**Cause.** Until it hears another host, a process goes where a fresh start would.

**Fix, for a tunnel.** With no `peers`, a process does not leave its network for a point-to-point interface that carries the default route, as a VPN's does. It still follows a route for the bus's groups into one.

**Left.** A second Ethernet or Wi-Fi card looks the same as the bus's own cable coming up late, where moving is right. A desk could listen on both until it hears a publisher. That was not built.

**Tests,** in `lineside --test following`. `processes_that_have_heard_no_other_host_stay_when_a_vpn_takes_the_default_route` passes, and `…_when_a_second_card_takes_the_default_route` is expected to fail.

**Attacked by someone else:** not yet
