# One host with many desks could slow every other

Status: fixed

**How it showed.** On the fake clock, forty desks at one host said that they were strained, and the block time rose for the honest desk at another. Two would have done, and some real hosts run several.

**Cause.** Votes were counted by socket. But the desks of one host share its link and its cores, so their trouble is one trouble.

**Fix.** Pressure is counted by desk and again by host, each host voting as its worst desk, and the lower result holds (`publisher/votes.rs`). Where all desks have one address, they decide as before.
A host that takes many addresses is forging, which a bus with no key, or a holder of the key, may do.

**Tests.** `one_host_that_poses_as_many_desks_does_not_decide_the_block_time_of_all`, in `scenarios/floods.rs`, and `a_quorum_takes_two_hosts_unless_there_is_only_one`.

**Cost.** Desks behind one NAT have one vote. If their holes grow old they still get long blocks, as [any one desk can](a-sick-desk-costs-its-neighbours.md).
