# A path that is only a few bytes too narrow freezes a stream for three seconds

Status: fixed

**How it showed.** Behind an MTU of 1,458, with other long messages still arriving, a large message took 3.2 s (fake clock). A tunnel is meant to cost about half a second.

**Cause.** While nearly full datagrams came, a stuck backlog was put down to a full link, and the first probe waited 3 s.

**Fix.** It waits half a second. Later ones are still 3 s apart.

**Test.** `a_path_that_is_only_a_few_bytes_too_narrow_is_found_within_a_second`, in `scenarios/unicast.rs`.

**Cost.** A desk that is stuck behind a full link for half a second draws one more pair of fillers, 2.7 kB, from each publisher.

**Attacked by someone else:** 18 draws with an MTU between 1,440 and 1,499, and one or four desks, lost nothing with a window of 2 s (simulated). The time to find the MTU was not measured.
