# A live desk is handed what is published on `lo`

Status: fixed

**How it showed.** The guide's first trial publishes `signal.north.017 clear` on `lo`. A desk on the same host, with `interface = "eth0"`, delivered that as live.

**Cause.** The bus's port hears every group that anyone on the host has joined, on any interface, and its filter looked only at the group.

**Fix.** The filter also looks at the interface, and so does the short one that stands in when the kernel has no room for the whole.

**Test.** `a_desk_on_the_network_is_not_handed_what_is_published_on_loopback`.

**Cost.** On an interface that belongs to a VRF, a process must run under `ip vrf exec`. That has not been tried.

**Attacked by someone else:** A desk on `eth0` and one on `lo` shared a host with a publisher on each, beside a remote one, over 100 topics. Each desk got only the publishers of its own interface.
