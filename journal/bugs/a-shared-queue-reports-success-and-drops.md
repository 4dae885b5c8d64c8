# A queue that several publishers share reports success, and drops

Status: fixed

**Found by** seeds 20050 and 20137 of `outside/own_links.py`: three or four publishers on 1 Mbit/s, behind `pfifo limit 100`. Three runs of eight lost 1 to 4%, and in two of them every `pub` gave 0.

**Cause.** A capture showed 46 and then 176 packets of one publisher vanish within milliseconds. Its share of the link could not send so many again within the window.

1. In recent kernels, `__dev_xmit_skb` leaves a packet to whichever core is already at the queue, and reports success. On Linux 7.3, a queue with no room at all accepted none of one sender's 80,051 packets, and 887 of two senders' 144,254.
   While refusals held a publisher back, nothing else bounded its bursts. That this took the captured packets is inferred, and was not traced in the kernel.
2. Such drops show only when the socket is next empty, which is after the flood. The desk's requests had expired by then, and counted only against drops that were already known.

**Fix.** For 250 ms after a refusal, a publisher queues only eight packets more than it had then. A drop now counts from when the queue was last empty.

**Tests.** `a_full_queue_that_suddenly_takes_everything_is_given_little_until_packets_leave` and `drops_that_show_only_after_a_desk_has_missed_their_messages_fail_a_close`.

**Cost.** A publisher can take 250 ms longer to fill room that others have left in the queue. One drop in a long flood fails the close if any desk missed any message during that flood.
