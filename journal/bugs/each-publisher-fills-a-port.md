# Desks on slow ports that want half of a small bus lose messages with no fault

Status: fixed

**Found by:** a developer, in the simulator, while attacking a trial fix.

**How it showed.** Thirty-two desks on ports of 18 Mbit/s each wanted half of the topics of eight publishers, and eight of the ports slowed to 11. Desks with no fault lost 0.5 to 1.1 million messages in 16 s, in 3 draws of 3, with notices.

**Cause.** Under strain, each publisher merged lanes until any desk got as much from it as its busiest strained listener had. Each has a different busiest listener, so together they brought a port more than any had carried.

**Fix.** A desk gets nothing new unless [it has measured room for the whole bus](thin-lanes-fill-a-shared-link.md). Simulated, none lost in 21 draws, with up to 0.6 ms of jitter.

**Test.** `strain_does_not_flood_the_slow_ports_of_desks_that_want_half_of_the_bus`, in the simulator's `strained.rs`.

**Cost.** None beyond that fix's. They still freeze for 0.6 to 1 s.

**Attacked by someone else:** On real processes. A slow port is still overfilled if its desk misjudges it, or if the load rises while it polls seldom ([more](thin-lanes-fill-a-shared-link.md)).
