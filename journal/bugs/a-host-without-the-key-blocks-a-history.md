# A host without the key could keep desks from resuming

Status: fixed

**Found by:** an outside test of networks and guards.

**How it showed.** One host replayed a desk's first 48 bytes on 300 connections, held all 256 places for 30 s each, and a resuming desk got a `Loss`. Four silent hosts could do the same.

**Cause.** The first message of the handshake counted as proof of the key, and a full table stopped accepting.

**Fix.** Only a request is proof. Strangers displace one another and never a reader, and an opening that no request has followed is not answered again. See [the decision](../one-queue-for-readers.md).

**Test.** `hosts_that_are_silent_or_replay_openings_keep_no_desk_out`, `an_opening_that_is_replayed_again_and_again_displaces_no_handshake` and `one_host_with_many_recorded_openings_displaces_only_its_own`.

**Cost.** Up to 2 MiB for each history, while it is attacked.
