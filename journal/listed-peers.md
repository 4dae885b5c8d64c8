# A listed peer counts only once it has answered

**The problem.** With `peers` and no multicast, `get` printed half of the state and gave 0 if one host took over 1.2 s to answer. It and `ls` also missed a host's seventeenth publisher, whose port lies outside `unicast_ports`.
And a name that was never found was excused if multicast came from some unlisted host, which need not have been that one. All three took silence for good news.

| Option | Verdict |
|---|---|
| Wait longer than 1.2 s | A slow host and an empty one look alike, so any timeout has the same bug |
| Fail commands, and let running watches complete after 1.2 s | Not built. `wait_until_complete` would give the same half of the state as `get` did, and there would be two rules |
| Take an ICMP "port unreachable" as proof of an empty host | Not built. It would spare an idle host, but not one that is down or behind a firewall |
| Wait for every listed peer, in watches and commands alike (chosen) | One rule. It replaced the timeout and the guess about multicast |

**The cost.** A spare host in `peers` now keeps a watch that expects nobody from being complete. The status names the peer, and the user can name the publishers, mend the list or `forget` the peer.

Two cases would have failed needlessly. A host on two LANs is listed twice, and only one address answers while a LAN is down, so its label vouches for the other. And Debian resolves a host's own name to a loopback address, which is now read as the desk's own address.

**Publishers at other ports.** Each heartbeat and greeting counts the other publishers on its host. A desk that was given all of that host's usual ports is incomplete until it has found as many.
A list of their ports would let `ls` find them too, but does not fit in a greeting, which may be no longer than a knock.

**Found on the way.** `sub`, `watch` and `record` gave 3 beside a publisher under another key, but 0 if only one side had a key, since they read one of three counters. `get` read none.
