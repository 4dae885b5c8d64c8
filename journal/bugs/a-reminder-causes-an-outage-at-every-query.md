# One blip brings a false `Silent` at every IGMP query

Status: fixed

**Found by** an outside check of clients' records, on a Linux bridge that snoops IGMPv3, with two desks on each host.

**How it showed.** A publisher was cut off once, for a second. At every later query some desks called it `Silent`, and its quiet topic `Behind`.

**Cause,** traced with `bridge -d mdb`. During the cut each host reminded the switch by a report that names the silent source. The bridge then keeps an entry for that source and group.
When a port answers the next query, the bridge takes it out of that entry, and does not fall back on its membership of the group until the last such port has gone too. The host then named the source again, so that never came about.

**Fix.** For a host that is merely silent, a reminder names the dummy address 192.0.0.8, which serves a switch that ignores sources just as well. A real source is named only if it answers by unicast, or other publishers hear it.
And a source that is missed again after it was named is not named for 11 s, so that the entry can empty.

**Wrong guess.** That the group could be restated after each such report. The kernel sends that report only when the whole host's filter mode changes, and it is the very report that the bridge mishandles.

**Tests.** `a_reminder_names_no_host_that_is_merely_silent` and `a_source_that_is_missed_again_after_it_was_named_is_not_named_until_all_hosts_have_answered_a_query`. The second rule was not tried on a real bridge.

**Cost.** After such a bridge has really forgotten several hosts, their desks may be on unicast copies for up to 11 s at the next query, once. So may a desk beside a paused one, if it is forgotten twice in 260 s.
