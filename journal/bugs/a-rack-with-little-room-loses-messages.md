# Behind a link with 1.3 times the room that it needs, desks that lose multicast cost their neighbours messages

Status: partly fixed

**How it shows.** Simulated, with 12 desks behind one uplink, four publishers, 1% loss and a queue of 16 KiB. Four desks lose multicast for 12 s, and the other eight lose messages, with notices.

**Cause.** Copies have no lease, and are a second feed on the link for each desk until they give way.

**Tried.** [Leases no longer fill such a link](leases-fill-a-link-between-them.md), which mended the other cases of it.

**Test.** `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing` is expected to fail.

**Tried next, and kept.** Copies stop as soon as a neighbour fetches from behind a queue. A desk that has given way and has a backlog gets one heartbeat in three: they had taken 12% of the link.
Such a desk sees so few packets that it took the full queue for a longer path, so backlogs by unicast now wait for healthy desks too.
The neighbours' loss fell from about 66,000 messages a draw to about 8,000, in 10 draws of 12 (simulated). The cheapest lanes take 0.87 of that link, and with what is left of heartbeats and answers it is still over full.
To stop copies whenever the bus is strained froze healthy desks beside a lossy tunnel, and was not kept.

**Attacked by someone else:** Real processes, in five runs of `tight-multicast-lost`. Healthy desks lost nothing. In four they waited up to 0.4 to 0.7 s. In the other they waited 8.3 s, and the desks without multicast lost 55,017 messages ([runs](../outside-runs.md)).
