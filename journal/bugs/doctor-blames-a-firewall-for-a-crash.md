# `doctor` blames a firewall for a listed peer whose publisher has crashed

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Beside a publisher that was killed 40 to 90 ms after each start, `doctor` failed a sound path in 8 runs of 60. It came with [an earlier fix](doctor-passes-an-unreachable-peer.md).

**Cause.** One naming by another publisher was enough, and a life can fit between two knocks.

**Fix.** It takes two namings of silent hosts, over 400 ms apart. After one, `doctor` and `ls` watch on for the second, and a lone one is forgotten after 3 s. The same real case then gave that line in 1 run of 60, and in one more said that the crashed publisher "is heard, but does not answer".

**Then.** Two such crashes within 3 s still looked like a firewall. A naming now carries the uptime of the publisher that was heard, and the second must be of one that is 1.5 s old, which has had a knock. Comparing epochs would need two namings of one host, and each of many is seldom named. A publisher "does not answer" only if it was heard for 250 ms.

**Test.** `a_peer_whose_publisher_crashed_between_two_knocks_is_not_called_unreached`. `a_peer_whose_publisher_keeps_crashing_between_knocks_is_not_called_unreached`.

**Cost.** After one naming the commands can take 3 s longer, even than `--wait`, and they pass a blocked host if no second comes by then.

**Attacked by someone else:** On real processes and busy cores, beside a publisher that kept crashing, `doctor` still failed in 5 runs of 120: three times it blamed the path, and twice it said that the dead one does not answer. It found a peer that was really blocked in 30 of 30.
