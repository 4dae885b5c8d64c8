# A full table of senders lets copies through the envelope

Status: partly fixed

**How it showed.** `replay_unchecked` counts them. The protocol then drops the duplicates, so no desk's events change.

**Cause.** The table is bounded, at 4,096 senders and 16,384 windows of groups.

**Fix.** Unicast no longer needs one of those windows, so recordings of a few lives with many lanes do not unguard a publisher's requests.

**What is left** cannot be mended in the envelope. With no trusted clock, a recording of a sender is the same as that sender's first datagram, and
recordings can be of more senders than any table holds. The table must then refuse the newcomer, forget one of the living, or not check. The
first lets recordings shut desks out, and the other two let a copy through.

**Test.** `a_copy_is_refused_though_the_table_is_full_of_senders`, in `lineside-seal --test replays`, is expected to fail.
