# A desk without multicast takes a starved publisher for a queue, and loses messages

Status: fixed for delays of under 50 ms

**Who found it.** `a_desk_without_multicast_finds_its_peer_over_the_lan_that_works` lost 32 messages once, on a machine with a load of 150 on 24 cores. It passed 382 runs by itself.

**How it shows.** With a patched build that holds the publisher's thread up for 0 to 20 ms before one send in three, it fails 5 real runs of 6, and 6 of 6 at 6b633558. That the first failure had this cause is an inference.

**Cause.** Packets are stamped before they are sent, so a wait of over 4 ms passes for a queue, and the desk cuts its speed to a tenth of the feed or less. Each such fetch renews `gives_way` in `publisher/unicast/roster.rs`.
So the desk gets hardly any copies, and must fetch the whole feed at that speed.

**Fix.** Such a desk says that it is congested only for more loss than usual, for packets that come at a narrow link's speed, or for a queue of over 50 ms. Its vote on the price no longer keeps its copies away.

**Test.** `desks_without_multicast_on_a_path_that_jitters_keep_their_copies_and_stay_current`. To a desk, jitter is the same as a late send. With 40 ms of it, the longest freeze fell from 468 and 1,363 ms to 222 and 266 (simulated, two seeds).
The patched build was not run again.

**Cost.** Copies may keep a queue of up to 50 ms on a shared link that is too wide to be measured.
