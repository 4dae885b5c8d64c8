# With many `peers`, a new desk that rewinds over a restart loses the earlier life

Status: fixed

**Found by:** a tester of the core, on real processes. [A fix](many-peers-and-rare-polls.md) had caused it.

**How it showed.** With 72 peers and the elder at a later port than its successor, its 20 messages were named and not delivered, in 5 runs of 5.

**Cause.** First knocks go by port, so one host's were up to nine reviews apart. The successor waited for elders only 110 ms.

**Fix.** A life that is found by unicast has its host's other ports tried at once, and [waits for the answers](lives-are-found-out-of-turn-without-multicast.md).

**Test.** `a_new_desk_with_many_peers_that_rewinds_gets_the_earlier_life_first_though_that_has_a_later_port`.

**Cost.** Up to 60 knocks for each life that was born within a subscription's reach.

**Attacked by someone else:** On real processes with 72 peers, three new desks had the publishers' host first, in the middle and last. Each rewound over a restart, and had both lives whole and in order (one run).
