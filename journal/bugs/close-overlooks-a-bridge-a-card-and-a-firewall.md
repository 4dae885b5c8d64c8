# `close` overlooks a bridge's uplink, a card's last second and a firewall

Status: fixed, but a flood on a bridge of several ports is still not held back

**Found by** an outside test of the tools (the first row: real, 3 runs of 3), and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bridge's uplink was pulled, a desk got 100 of 200 messages, and `pub` gave 0 | A guest's port keeps a bridge's carrier up | The carriers of its uplinks count as the interface's own (`transport/uplinks.rs`). An only uplink is missed until every desk has been heard without it, and one of several until any has | `pub_fails_if_its_bridges_uplink_is_pulled_while_a_guest_keeps_the_carrier` |
| The uplink's queue dropped a file, and `pub` gave 0 | Only one port reports departures, and it was a guest's | The uplinks' counts of drops are read each second, and fail the close if a desk then misses a message | `pub_fails_if_a_desk_misses_what_its_bridges_uplink_has_dropped` |
| A card drops the last message just before it misses its carrier | The driver has stamped it, and the kernel shows the loss up to a second late | A message that went to a card in the 2 s before counts as refused, unless another host has been heard since. A close ends by asking for the driver's own flag | `a_message_that_a_card_took_just_before_it_missed_its_carrier_…` |
| A firewall kept a new desk unanswered for over a window, and `pub` gave 0 | A peer counted as a desk only if it fetched, and a desk does not fetch what has expired | Its first hello now shows whether it is one | `pub_fails_if_its_firewall_kept_a_new_desk_unanswered_until_its_messages_had_expired` |
| A chain of short cuts that lost nothing failed the close | Only 1.5 s of calm in one piece settled an outage | Lulls of 250 ms or more add up | `a_long_chain_of_short_outages_fails_a_close_only_if_desks_never_catch_up_between_them` |
| A file that began behind a firewall that refused multicast was dropped at the speed of memory | Such a firewall may be meant, so it held nothing back | It counts as a pulled cable until some desk has come by unicast | `pub_that_is_given_a_file_while_its_firewall_refuses_multicast_sends_it_afterwards` |

**Wrong at first,** as an outside test showed. Every veth counted as an uplink, so one slow or stopped container failed the close, and could hold back a file. A spare card was missed for good if a desk had just crashed.
And any peer that left unanswered counted as a desk, though it was `top` or another publisher. The tests in `uplinks.rs` and `a_peer_that_was_long_refused_answers_fails_a_close_only_if_it_is_known_for_a_desk` guard these.

**Options for holding back a flood,** judged by reading and not built:

| Option | Why not |
|---|---|
| Ask for the uplink's backlog before each flight | That takes a lock which the whole machine shares, so starting a container would freeze the feed |
| Have each report name its port | That needs reports with payloads, and helps only if the uplink is the port that reports |
| Send a marker straight through the uplink | It shows no drop, and a fair queue lets it overtake |

**Cost.** A publisher on a bridge has a thread that reads its ports once a second. Among several veths or cards, a desk's port cannot be told from an uplink. So its loss fails the close if it takes all the desks, and not if it takes only some. Drops at one of several veths do not count.
A card whose cable is pulled for a window, within 2 s of the last message and before any desk is heard again, fails it too, though that message may have left.
A firewall that drops a desk's requests on their way in still looks like a bus with no desk.
