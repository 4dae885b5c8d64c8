# `doctor` gave 0 behind another machine's firewall

Status: fixed

**Found by:** an outside test of the operator's tools. [An earlier fix](doctor-passes-or-blames-wrongly.md) covered only the host's own firewall.

**How it showed.** A switch dropped all UDP to a host. `doctor` there warned that it heard no publisher, and gave 0.

**Cause.** Such a host gets the same datagrams as one on an empty bus, and an empty bus passed.

**Fix.** Hearing no publisher is a failure, as it is with `peers`, and for `ls`. The check has shown nothing about the path, so it must not say that the bus will work.
To send UDP to the gateway and wait for an ICMP error was rejected: many sound gateways send none, and the publishers need not be behind it.

**Test.** `doctor_fails_behind_another_machines_firewall_that_drops_all_udp`, which failed without the fix.

**Cost.** A host that is checked before any publisher runs gives 1. It needs `--probe`, or a `lineside pub` on another host.
