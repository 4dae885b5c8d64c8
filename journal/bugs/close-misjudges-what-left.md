# `close` succeeds though a desk was out of reach, and fails after cuts that lost nothing

Status: fixed

**Found by** an outside test of the tools (real, 3 runs of 3 each). The last row was found by an existing test, on loaded cores.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A firewall refused a desk for 14 s and was mended. `pub` gave 0 | One datagram that passed ended the spell, however long | A spell that outlasts a message's window is remembered | `a_way_to_a_desk_that_is_mended_fails_a_close_only_if_messages_expired_first` |
| The route to a desk with `peers` was deleted. `pub` gave 0 | Errors of routing were ignored, since a stranger can claim any address | They count for a peer that is sent more than answers | The same |
| On two LANs, the cable to a desk's only LAN was pulled. `pub` gave 0 | Success on either LAN counted, and a desk that is cut off asks for nothing | A LAN that is some desk's only one is judged alone, and stays so while it is down | `pub_on_two_lans_fails_if_the_cable_to_a_desks_only_lan_is_pulled` |
| After two cuts of 0.3 s, 9 s apart, `pub` gave 1 with all delivered | The second was judged by the age of the first one's messages | An outage is settled after 1.5 s with no refusal and no fetch | `a_second_short_outage_does_not_fail_a_close_if_the_first_was_repaired` |
| Half a second with no address lost a sixth of a file | Only a lost carrier held a publisher back | So does a lost address, and a firewall that refuses unicast too or stops a full link | `pub_that_is_given_a_file_while_its_host_has_no_address_sends_it_afterwards` |
| The quicker of two LANs died in its switch, a desk lost 10 to 18% of a flood, and `pub` gave 0 | What the slower LAN skipped did not count while desks seemed to have both | It counts if a desk then misses messages. **The loss remains** | `messages_that_left_by_one_lan_alone_fail_a_close_only_if_a_desk_then_missed_some` |
| A file that was read slowly went whole to a pulled cable | It was held back only if 2 MiB waited at once | It is also held once it is far more than the link last carried | `a_link_that_is_down_holds_back_a_slowly_read_file_but_not_a_feed_that_it_has_carried` |

**Cost.** A feed that begins or more than doubles while its link is down waits for the link, for up to a window, unless [a desk is on its own host](desks-on-the-publishers-own-host.md).
A flood that outruns one of two LANs also fails its close if a desk misses messages for a reason of its own.

**Later.** [Six more cases](close-overlooks-a-bridge-a-card-and-a-firewall.md) were mended.

**A false failure.** `a_link_that_blocks_does_not_hold_up_the_other` failed its close once on a busy machine, though its desk had everything. By reading, a request that had yet to lapse counted as a missed one, and put the blame on the LAN that was passed over. Only an expired request does that now.
