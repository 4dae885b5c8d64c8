# The page stays grey for good after the server hangs, or as clocks drift

Status: fixed

**Found by:** two outside tests, in Chromium.

**How it showed.** After `lineside web` was stopped for 4.5 or 5 s, the page never became live again. A server's clock that ran 3% slow did the same after 19 s.

**Cause.** The clocks' offset was measured once for each connection, with any wait for the first answer in it. An error of 0.6 to 3 s was stale, and not yet given up.

**Fix.** The page reads `/time` each second, and takes the reading unless it is worse than the last by more than drift could explain. A connection is given up after 3 s in which it was never live, whatever its frames' ages.

**Test.** `a_page_whose_clock_has_moved_from_the_servers_becomes_live_again`, with and without answers from `/time`.

**Cost.** One small request a second from each page. `/time` hides a file of that name in a `--page` folder.
