# A desk that hears the bus as it leaves takes the wrong network for home

Status: fixed

**Who found it.** Repeated runs of the real-process tests on loaded cores.

**How it showed.** `a_desk_that_the_first_default_route_took_off_the_bus_returns_…` failed 15 of 288 runs, forty at a time on two cores. The desk stayed on the office network for good.

**Cause.** A desk that has heard nobody follows its first default route. A publisher's heartbeat that came between that decision and the move was credited, at the next review, to the network that the desk was on by then. That became its home, and it stopped listening on the other.

**Fix.** The review after such a move credits no sender. The next one does, and the old network is still listened on.

**Test.** `a_host_that_is_heard_as_a_process_leaves_its_network_does_not_make_the_next_one_home`. The first test is unchanged, and passed 320 of 320 such runs.

**Cost.** After that move, a home is settled one review later.
