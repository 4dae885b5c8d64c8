# A desk without multicast takes a starved publisher for a queue, and loses messages

Status: open

**Who found it.** `a_desk_without_multicast_finds_its_peer_over_the_lan_that_works` lost 32 messages once, on a machine with a load of 150 on 24 cores. It passed 382 runs by itself.

**How it shows.** With a patched build that holds the publisher's thread up for 0 to 20 ms before one send in three, it fails 5 real runs of 6, and 6 of 6 at 6b633558. That the first failure had this cause is an inference.

**Cause.** Packets are stamped before they are sent, so a wait of over 4 ms passes for a queue, and the desk cuts its speed to a tenth of the feed or less. Each such fetch renews `gives_way` in `publisher/unicast/roster.rs`.
So the desk gets hardly any copies, and must fetch the whole feed at that speed.

**Fix and test.** None yet.
