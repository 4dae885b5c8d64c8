# `close` overlooks one of a bridge's several ports

Status: open

**The fix below is 37c07eba, and was undone.** In the one whole run of the command's tests with it, both that flood a bridge's uplink failed because their desk never heard. Alone they passed six of six.
They also let their first message expire if the desk took 4 s to start, which is mended, so the fix may be blameless.

**Found by** reading [an earlier fix](close-overlooks-a-bridge-a-card-and-a-firewall.md), and shown on real processes by `close-succeeds-though-one-of-two-cards-is-pulled`.

**How it showed.** A bridge had two cards, with a desk behind each. One went down, its desk missed the rest of the feed, and `pub` gave 0. Drops at one of several veths never counted either.

**Cause.** The publisher did not know which port leads to which desk. So it could not tell a card that had cut off a desk from a spare that stopped just after a desk had crashed, and excused both.

**Fix.** Each reading of the ports now joins the neighbour table with the bridge's forwarding table. A desk on another subnet is placed by its router.
A card that stops is missed while a desk that may have been behind it is unheard, unless one that was behind it has been heard by another way. That fails the close, and holds nothing back from the other desks.
Drops at one of several veths count if it leads to every desk on another host.

**Tests.** `one_of_several_uplinks_is_missed_while_…` and `drops_count_at_the_one_of_several_veths_…` were expected failures. `a_card_is_not_missed_if_it_led_to_no_desk_or_another_has_taken_its_place` guards against false alarms.

**Cost.** Two more dumps a second, and a route lookup for each distant desk, on the thread that reads the ports. A spare card that stops just after the crash of a desk that was never placed fails the close.

**Left.** One of several veths that leads to only some desks looks just like a container's own port, whose troubles must stay its own. On two LANs, one of several cards is still excused by any desk that is heard.
