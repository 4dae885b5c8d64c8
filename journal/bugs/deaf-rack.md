# Desks that can send but not receive slow down a healthy desk's catch-up

Status: fixed

**How it showed.** With 200 such desks and a stock socket buffer, a healthy desk took 1.6 to 2.1 s to get over a pause of 1 s, against 0.4 s, and 15,000 of the publisher's sends failed (real processes, one machine).

**Cause.** Answers to them wait for ARP, and are charged meanwhile to the one socket through which all unicast goes.

**Fix.** When that buffer is half full and the kernel's table shows a neighbour that does not answer, the process takes a fresh socket at the same address, and leaves the old one to the kernel (`clog.rs`). A second socket for answers to hellos would not have done: a deaf desk also fetches, and a healthy one also says hello.

**Test.** `answers_to_a_deaf_rack_do_not_crowd_out_those_to_a_healthy_desk`.

**Cost.** A request that arrives in the microseconds of the change is lost, and asked again.
