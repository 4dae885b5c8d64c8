# Behind a link with 1.3 times the room that it needs, desks that lose multicast cost their neighbours messages

Status: open

**How it shows.** Simulated, with 12 desks behind one uplink, four publishers, 1% loss and a queue of 16 KiB. Four desks lose multicast for 12 s, and the other eight lose messages, with notices.

**Cause.** Copies have no lease, and are a second feed on the link for each desk until they give way.

**Tried.** [Leases no longer fill such a link](leases-fill-a-link-between-them.md), which mended the other cases of it.

**Test.** `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing` is expected to fail.
