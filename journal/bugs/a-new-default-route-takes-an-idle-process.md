# A new default route takes a process off the right network

Status: fixed

**Found by:** a check of [following the network](../following-the-network.md), on real processes.

**How it shows.** A desk waits for its first publisher, with no `interface`, and another network takes the default route. The desk moves there, is `Deaf`, and gets 0 of 20 messages where the first release got all.
A publisher with no desk on another host fails with `CannotSend`, so a bus on one host stops. Neither is silent.

**Cause.** Until it hears another host, a process goes where a fresh start would.

**Fix, for a tunnel.** With no `peers`, a process does not leave its network for a point-to-point interface that carries the default route, as a VPN's does. It still follows a route for the bus's groups into one.

**Fix, for a second card.** It looks the same as the bus's own cable coming up late, so no rule about routes can be right for both. A process that a route had placed now stays, and listens on the other network too (`transport/multicast/scout.rs`).
It moves when it hears another host there, or a publisher of its own host while it hears nothing where it is. One that follows a host's first default route listens on the network that it left.

**Left.** A publisher cannot hear desks that do not know of it. So one that started on Wi-Fi now stays there, with a warning, unless another publisher is on the cable. It used to fail with `CannotSend`.
One whose network had no default route still fails when another card brings the first: that is also how a container's bridge is left.

**Tests,** in `lineside --test following`: `processes_that_have_heard_no_other_host_stay_when_…`, `a_desk_that_started_on_wifi_…` and `a_desk_that_the_first_default_route_took_off_the_bus_…`.

**Attacked by someone else:** not yet
