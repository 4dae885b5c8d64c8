# A page of names, or a message, that comes before an earlier name is dropped

Status: fixed

**Found by:** the swarm

**How it showed.** An epoch of 34 ms on a link that reorders got a notice for `>`, but none for some of its topics. In another simulated world, a feed that retired 136 topics a second through 5% loss froze healthy desks for 440 ms, against 2.5 ms with no retirements.

**Cause.** A desk dropped a page of names that overtook the one before it, and the publisher died before it could be asked again. A desk also dropped each message that came before its topic's name, and had to fetch it.

**Fix.** Both are kept until the names before them have come: 8 KiB of pages and 32 KiB of messages for each epoch. If a dead publisher's page never arrives, the notice for `>` is still all that can be said.

**Cost.** That memory, while names are lacking.

**Tests.** `a_page_of_names_that_overtakes_another_is_used_though_its_publisher_dies`, `a_message_that_comes_before_its_topics_name_needs_no_fetch`, and the simulator's `a_short_lifes_names_come_out_of_order`.
