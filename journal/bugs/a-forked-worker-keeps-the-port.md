# A forked worker keeps its parent's port, and the publisher cannot restart

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A Python publisher forked a worker, and then ended. While the worker lived, a restart with one port in `unicast_ports` failed with "none of them is free".
With the default ports, each such restart used up one of the sixteen where desks with `peers` look.

**Cause.** The child of a fork has a copy of every socket. They close on `exec`, which a worker never calls.

**Fix.** In the child of any fork, an unbound socket takes the place of the one that holds the port, and of a closing publisher's sign (`sys/forks.rs`). That holds for C and Rust too.

**Test.** `test_a_worker_that_outlives_its_parent_does_not_keep_its_port`, in Python.

**Cost.** Three system calls in the child for each open handle. A fork by another thread in the instant that a handle opens or closes can still copy the socket. The child keeps the host in its parent's groups, as before.

**Attacked by someone else:** four lives on one port, closed or killed, whose workers outlived them, exited or opened a subscriber, on real processes with a key. Each restart got the port, and a desk with `peers` got all 1,600 messages. But `stat` lists a killed publisher as stalled while its worker lives.

**Reviewed by someone else:** the `unsafe` in `sys/forks.rs`, by reading. It is sound: the child's hook makes only calls that are safe there, and a number leaves the list before it is closed. A child with no descriptor to spare still keeps the port. A subscriber that is opened before a fork can no longer send in the child, which the guide never allowed.
