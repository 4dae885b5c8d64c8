# Accepted messages are lost on the publisher's own host, and `close` succeeds

Status: fixed

**Found by:** outside tests of the streams and of the networks, on real processes. The figures are theirs.

**Cause.** Only a refusal from the kernel held the publisher back, or counted against its close. [The design](../own-queue.md) has the cure that most rows share, and the options.
The tests are in `own_queue.rs` among the operator's tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A burst at 2 Mbit/s behind a queue of 1,000 packets lost 73%. At 8 Mbit/s desks were told `Silent` | The queue held seconds. Heartbeats waited in it, and desks dropped late packets as recordings | Flights of 40 ms | `pub_keeps_a_deep_queue_short` |
| With that mended, a desk was still told `Silent` as a burst began at 2 Mbit/s | No answer went before the 256th packet | Answers get their share as soon as the link is full | `a_publisher_that_begins_to_fill_a_slow_link_…`, on the fake clock |
| A queue that drops from its head lost half | It refuses nothing | The same, and drops are noticed | `pub_sends_all_of_a_file_through_a_queue_that_drops_…` |
| Four publishers on one link lost 3 to 19% | One gave up after 50 ms without room, and then threw away all that it had | It tries for 2 s, as often as its rivals do, and then keeps the rest in the window | `pub_sends_all_of_a_file_though_its_queue_refuses_…` |
| A tight loop got 56 MB past back-pressure | The backlog did not count whenever the pacer held the next message | It counts for a second after the link was full | `a_tight_loop_of_long_messages_…` |
| Unplugging the spare LAN lost over half. Messages sent to a pulled cable did not fail the close | The carrier was looked at once a second, and a dead card takes everything | It is looked at for each batch | `…_when_the_others_cable_is_pulled`, `pub_fails_if_its_cable_was_pulled_…` |
| A file that was begun in an outage was dropped at the speed of memory | Only a link that had been full was waited for | A backlog of 2 MiB waits too | `pub_that_is_given_a_file_while_its_cable_is_out_…` |
| A quicker second LAN cost the only desk, on the first, half its messages | The quicker link set the pace, though it reached nobody | Only a LAN that reaches a desk does | `pub_keeps_to_the_slower_of_two_lans_…` |
| With that mended, such a desk still lost 2 to 17% in 3 of 30 seeds of `outside/own_links.py` | A new publisher kept to the quicker link until the first desk had reported | It waits for both until then, for 2 s at most | `a_new_pub_keeps_to_the_slower_…` |
| `close` succeeded behind a stuck queue that had room | Nothing was refused | It waits for the last message's departure, and fails after 3 s without movement | `pub_fails_if_its_last_message_is_in_a_stuck_queue_…` |
| `close` ignored a firewall on two LANs, and one that shut out one desk | Refusals for a desk on one LAN were not noted. An answer to any desk ended the refusal of all | All are noted, and kept by peer (`transport/shut_out.rs`) | The two with `firewall_shuts_out` |
| A full link raised alarms of replay, and of its own path | The kernel loops a multicast back before its queue refuses it, so each try came to this host's sockets | A repeated try is not looped back | `…_does_not_take_its_own_datagrams_for_replays` |

**Cost.** The kernel makes a report for each multicast packet, and each batch takes one or two more system calls.
Behind another program's deep queue a publisher gets a bounded share of the link for each pass through that queue, and `publish` waits for the rest.
A close can take a window longer behind a stuck queue. `flush` leaves what the link has no room for to the publisher's thread.
