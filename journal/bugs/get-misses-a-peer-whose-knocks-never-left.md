# `get --peers` prints a part of the state, and gives 0, if an ARP request is lost or many peers are down

Status: fixed

**Found by:** a tester of the fix, on real processes.

**How it showed.** With a cold ARP cache and a cut of 60 ms, 5 of 5. With a stock buffer and 24 or more peers down, 14 of 14, which was new with [the six knocks](get-misses-a-peer-on-its-second-port.md).

**Cause.** A knock counted as tried though it had not left the host. All six waited for one ARP request, which is repeated after a second. Or those for dead hosts filled the socket's buffer, and the same others were dropped in each round.

**Fix.** A host where no publisher has answered is untried for 1.2 s. First knocks go 128 at a time, the longest waiting first, so that the socket is renewed before it is full.
Both cases now give the whole state: 5 of 5, and 20 of 20 with 20 to 90 peers down. Only `--expect` can tell a host that is cut off for longer, or loses both ARP requests, from one that is down.

**Test.** `a_watch_is_not_complete_until_a_silent_peer_has_had_a_second_request_for_its_address`, `peers_that_are_down_do_not_crowd_out_the_first_knocks_at_others`.

**Cost.** If a peer is down or has no publisher, a new desk's first `Synced`, and so `get`, takes 1.3 s where it took 0.2 s (real). `sub` and `record` do not stop sooner than that after their start. With 90 peers down it is 1.8 s, and with some 150 `get` needs a longer `--timeout` (computed). Keys and messages come as soon as before.

**Attacked by someone else:** `get` found both publishers beside up to 60 dead peers, on real processes. But at `af56e41` first knocks went in order of address, 128 a poll. So a desk with 72 peers that polls once a second found the last after 11 s, and lost messages (2 runs of 2).
