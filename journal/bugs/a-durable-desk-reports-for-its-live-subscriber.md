# A durable desk's counters and receipt are its live subscriber's

Status: fixed

**Found by:** outside tests of networks, clients and tools, on real processes.

**How it showed.** A receipt confirmed a desk that lacked 18,340 of 30,001 messages. `desks` said ok of one that was 14 s behind, and no alert fired for a loss.

**Cause.** Nothing passed from the follower to the live subscriber, which keeps up and leaves the past to histories.

**Fix.** The follower counts events as it hands them over, and gives the live subscriber that and a `Reading` for each epoch. Until it has, an epoch with a history is not confirmed.

**Test.** The rules `Counted` and `Confirmed` in all simulated worlds.

**Cost.** `pub` exits with 3 if a durable desk is still reading when it leaves. That is the truth.
