# A forged heartbeat makes desks knock at a multicast group

Status: fixed

**How it showed.** By reading the code: a desk that searches for publishers knocks at any host that a heartbeat names, and a forged one could name a group, whose every member would get the knocks.

**Cause.** The name was taken for a host's address unchecked.

**Fix.** A group's address is passed over. A host that is named still gets four knocks from each such desk.

**Test.** `a_group_that_is_named_gets_none`, in `peers.rs`.
