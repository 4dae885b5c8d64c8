# A publisher that has lost its address passes for live, or does not notice

Status: fixed

**Found by** an outside test of the tools (real, 3 runs of 3 each), and the last row by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After its host was renumbered a publisher refused every put. Desks showed its last value as live, and no alert fired | It [serves on from the new address](a-running-process-misses-what-a-new-one-reaches.md), and its heartbeats said that nothing was missing | They vouch for no time after its first refusal. The gauge `displaced` fires `PublisherCannotSend` | `the_topics_of_a_publisher_that_refuses_messages_for_its_new_address_are_behind` |
| A floating address moved to a standby, and the old publisher stayed as its twin | The same | One whose `interface` is an address does not leave it | `a_publishers_sockets_do_not_leave_an_address_that_it_was_given` |
| Desks with `publishers_file` deleted its keys, and called their watches complete | They judged it again by its new address | A life keeps the rights of the address at which it was met | `a_life_that_began_on_a_listed_host_is_not_refused_when_that_gets_another_address` |
| A publisher on the wrong network accepted everything, if the only desk was on its own host | Its own heartbeats came back, and made the wrong network seem in use | For a publisher only unicast counts as use | `publishers_that_started_on_the_wrong_network_fail_once_a_desk_of_their_own_host_is_on_the_right_one` |

**Option rejected.** To go stale as soon as the address changes would grey an idle keeper's state, which is still right.

**Cost.** A desk waits for three seconds of quiet, and not one, before it follows a publisher of its own host to another network.
