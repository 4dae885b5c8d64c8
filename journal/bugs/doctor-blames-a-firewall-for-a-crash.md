# `doctor` blames a firewall for a listed peer whose publisher has crashed

Status: partly fixed

**Found by:** a tester of the fixes, on real processes.

**How it showed.** Beside a publisher that was killed 40 to 90 ms after each start, `doctor` failed a sound path in 8 runs of 60. It came with [an earlier fix](doctor-passes-an-unreachable-peer.md).

**Cause.** One naming by another publisher was enough, and a life can fit between two knocks.

**Fix.** It takes two namings of silent hosts, over 400 ms apart. After one, `doctor` and `ls` watch on for the second, and a lone one is forgotten after 3 s. The same real case then gave that line in 1 run of 60, and in one more said that the crashed publisher "is heard, but does not answer".

**Test.** `a_peer_whose_publisher_crashed_between_two_knocks_is_not_called_unreached`. For what is left, `nor_is_one_where_that_keeps_happening` is expected to fail.

**Cost.** After one naming the commands can take 3 s longer, even than `--wait`, and they pass a blocked host if no second comes by then. Two such crashes within 3 s, neither of which answers a knock, still look like a firewall.

**Attacked by someone else:** On real processes and busy cores, beside a publisher that kept crashing, `doctor` still failed in 5 runs of 120: three times it blamed the path, and twice it said that the dead one does not answer. It found a peer that was really blocked in 30 of 30.
