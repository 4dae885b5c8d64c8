# A frozen virtual machine is handed a request after its deadline

Status: open

**Found by:** a reading of the design, when requests were added.

**How it showed.** Only in simulation. A server whose clock stops cannot know that time has passed.

**Cause.** The deadline is kept by the server's clock alone.

**Fix.** None yet. The design that should close most of it needs no new frame. The server answers a new request with a Status at once, and hands it over only after a Poll whose `heard` is no earlier than that. A caller polls only before its deadline, so the exposure falls from 100 ms to one round trip. A request that has waited in the queue needs the same exchange again when the application asks for it, which is the hard part: it must be done ahead for the next few, or a slow application pays a round trip for each. Callers of 51845137 poll with a `heard` that is up to 100 ms old, so they need an allowance. A freeze between the last Poll and the handover cannot be covered.

**Test.** `a_server_that_is_frozen_with_its_clock_hands_over_nothing_late`, expected to fail.

**Cost.** It would add a round trip and two datagrams to every request.
