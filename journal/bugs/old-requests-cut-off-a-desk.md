# Without the key, a desk's own old requests could cut it off from a publisher that had restarted

Status: fixed

**How it showed.** On `Opener` and `Sealer`. After each request of a desk with `peers`, one of its earlier ones was played from elsewhere. All that was then sealed for the desk was `Forged` there, until it asked again.
Nothing had to be outrun.

**Cause.** A restarted publisher has seen none of those counters. Any request that opened was taken to show that its sender had moved, and its own address was forgotten.

**Fix.** Only a sender's latest datagram, seen for the first time, makes the publisher forget where it was.

**Test.** `a_desk_with_peers_is_not_cut_off_by_its_own_old_requests_played_from_elsewhere`, in `lineside-seal --test replays`.

**Attacked by someone else:** the desk's own requests no longer do it, but [another desk's did](anothers-requests-cut-off-a-desk.md).
