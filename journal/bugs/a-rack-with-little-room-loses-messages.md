# Behind a link with 1.3 times the room that it needs, desks that lose multicast cost their neighbours messages

Status: fixed

**Found by:** a tester of recovery, in the simulator, and the real scene `tight-multicast-lost`.

**How it showed.** Simulated, with 12 desks behind one uplink, four publishers, 1% loss and a queue of 16 KiB. Four desks lost multicast for 12 s, and the other eight lost messages in 9 draws of 12, with notices.
On real processes the neighbours waited 0.4 to 0.7 s in four runs, and 8.3 s in the fifth ([runs](../outside-runs.md)).

**Causes.**

1. Each such desk was sent copies at once. They have no lease, and offered the link six times its speed until they gave way.
2. Those desks then hear only heartbeats, 150 ms apart. The queue that others filled between two of them passed for jitter, or a longer path, so their leases kept it full.
3. The neighbours' old holes were scattered. Each fetch reset their turns in the sweep, the first streams won every tie, and the last ones' holes expired while new ones were mended.

**Fix.** A desk fetches until it has caught up and is at ease, and only then gets copies. On a strained bus, a change in delay between heartbeats that have been thinned so shows nothing about the path.
Half of a shadow's packets go to its oldest hole. From earlier work, copies stop as soon as a neighbour fetches from behind a queue, and [leases no longer fill such a link](leases-fill-a-link-between-them.md).

**Tests.** `several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing`, `several_desks_that_lose_multicast_do_not_freeze_their_rack` and `an_old_hole_in_a_later_stream_does_not_wait_for_ever`.

**Result.** Simulated, the neighbours lose nothing in 18 draws, but still wait up to about 1.7 s on that link.
Of 36 fresh racks where some desks lose multicast or long packets, healthy desks lose messages in 1, where it was 4, and wait over 250 ms in 5, where it was 30. On 144 other fresh worlds little changed, and no healthy desk lost.
On real processes nothing was lost in four runs of `tight-multicast-lost`, and the neighbours waited up to 386, 224, 254 and 462 ms, so the scene still fails. In `over-budget` the longest wait fell from 1.9 s to 142 ms.

**Cost.** A desk without multicast fetches for its first 300 ms or more, and its messages are about 100 ms later meanwhile.

**Attacked by someone else:** In the real scene `late-hellos`, on wide links, seven desks that lost multicast together were stale for up to 2.7 s, where it had been 0.9. They lost nothing. A simulated copy shows 0.95 s against 0.56, and the rest was not traced.
It also [stopped some desks from learning their jitter](a-desk-that-hears-only-heartbeats-forgets-its-jitter.md).
