# Desks on slow ports that want half of a small bus lose messages with no fault

Status: open

**Found by:** a developer, in the simulator, while attacking a trial fix.

**How it shows.** Thirty-two desks on ports of 18 Mbit/s each want half of the topics of eight publishers, and eight of the ports slow to 11. Desks with no fault lose 0.5 to 1.1 million messages in 16 s, in 3 draws of 3, with notices.

**Cause.** Under strain, each publisher merges lanes until any desk gets as much from it as its busiest strained listener had. Each has a different busiest listener, so together they can bring a port more than any had carried.
It is what is left of [an older bug](strain-floods-slow-ports.md).

**Tried.** Bringing no listener more than it had. Nothing was lost in those draws, but with that and [a trial of merging further](thin-lanes-fill-a-shared-link.md), racks behind a shared link with little room lost messages. It was not kept.

**Test.** `nor_those_of_desks_that_want_half_of_it`, in the simulator's `strained.rs`, is expected to fail.
