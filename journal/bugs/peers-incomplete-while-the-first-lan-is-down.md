# A desk with `peers` is never complete while the first LAN is down

Status: fixed

**Found by:** an outside test of the control plane, on real processes.

**How it showed.** With both of a publisher's addresses in `peers` and its first LAN down, `get` failed and a watch was never `Synced`.

**Cause.** A host's other address was looked up only by the publisher's identity, which is its first address. The address that had answered was the second.

**Fix.** It is also looked up by the addresses that the publisher has been heard from.

**Test.** `a_host_that_is_heard_on_either_lan_alone_has_both_addresses`.

**Cost.** None.
