# A LAN that comes back overtakes what waits unread from the other

Status: fixed

**Found by:** `a_lan_that_flaps_loses_no_packet`, which failed in 5 real runs of 288 on busy cores. The desk counted up to 8 packets as missed, though the second LAN had brought them.

**Cause.** The first LAN's sockets were always read first. A desk that had been away while that LAN came back took its new packets before the older ones that only the second had.

**Fix.** A side that has brought nothing in eight reads is read first, and what it brings is delivered after the other's (`transport/multicast/pair/`).

**Tried first.** To read the surviving side first left 1 failure in about 590 runs, probably since a desk can be held up between the two reads.

**Test.** `a_lan_that_has_just_returned_does_not_overtake_what_waits_unread_from_the_other`.

**Cost.** One batch is copied each time that a LAN returns.
