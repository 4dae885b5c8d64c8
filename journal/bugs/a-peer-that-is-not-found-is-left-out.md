# `get`, `ls` and `doctor` give 0 though a peer's name is not found

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** With no multicast, and one of two names in `peers` unknown to the resolver, `get` printed half the state.

**Cause.** A failed look-up counted as tried, and was only logged.

**Fix.** The three commands fail while a name has never had an address, but `get` not with `--expect`.

A running desk still takes such a name for a host with no publisher, and keeps looking it up. A pod's name exists only while the pod does, so the other choice would keep every screen grey for a spare that is not running. As with a host that is down, only an expected name can tell it more.

**Test.** `no_command_takes_the_rest_for_the_whole_bus_while_a_peers_name_is_not_found`.
