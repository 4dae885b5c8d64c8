# Without the key, another desk's old requests could cut off a desk with `peers`

Status: fixed

**How it showed.** On `Opener` and `Sealer`, at a publisher that had restarted. One recorded request was played from the desk's address, and the next from elsewhere. All that was then sealed for the desk was `Forged` there, until it asked again.

**Cause.** The recorded sender took the address, since both had `peers`. When it seemed to move on, the publisher forgot that anyone with `peers` was there.

**Fix.** A request that opens from anywhere displaces nobody who was heard at that address within 4 s.

**Test.** `a_desk_with_peers_is_not_cut_off_by_the_old_requests_of_another_desk_with_peers`, in `lineside-seal --test replays`.
