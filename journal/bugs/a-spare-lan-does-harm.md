# A spare LAN stops the healthy one, or makes a publisher overrun it

Status: fixed

**A stuck queue stopped both LANs for 2 s.** An outside test of the promises found it (real, 9 faults of 9). A batch waits for as long as some datagram has left by neither LAN, and a beacon was never marked as having left.
It is marked after its one try. The test is `a_batch_with_a_beacon_does_not_wait_out_a_stuck_lan`.

**Four publishers lost 10 to 30% of a flood,** with `SEED=12 outside/own_links.py`. The queue's counters showed them finishing in 3 s what their link needed 15 s for.
A desk on one LAN tries a quiet publisher's other address. Its request then came in by the quicker spare, which was taken for the desk's LAN and set the pace.
Such a desk counts for the LAN whose subnet it is on. The test is `a_desk_on_one_lan_depends_on_that_though_its_requests_are_routed_by_the_other`.

**Wrong guess.** The loss had been put down to the publishers' shares of the queue, and smaller shares did not cure it. They do overflow it once, at the start. With this fix alone that cost 0.3% (real, one run).

**Cost.** `Transport` has one more method, `subnet_of`, which a wrapper should pass on.
