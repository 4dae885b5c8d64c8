# A desk with `peers` was told that there was no publisher, when that had missed a rotation of the key

Status: fixed

**How it showed.** The desk had promoted a key that the publisher had never been given. It said `Deaf` for want of a publisher, and its log blamed forgery or NAT.

**Cause.** The publisher's empty answer was under the old key, which the desk still accepted, so it was not counted as under another.

**Fix.** An empty datagram under a known key counts as `dropped_unknown_key` too, and the log names the cause.

**Test.** The last case of `a_desk_with_peers_and_the_wrong_key_or_none_is_told_so_too`, on real processes.
