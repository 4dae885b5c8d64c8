# A desk with `peers` and the wrong key is told that there is no publisher

Status: fixed

**How it showed.** With no multicast, and a key that differed from its publishers', a desk said `Deaf` for want of a publisher. With multicast it would have named the key.

**Cause.** Such a desk hears only answers, and a publisher dropped a knock that it could not open without one.

**Fix.** The publisher answers with an empty datagram under its own key, or under none, which the desk counts as traffic under another key.

**Test.** `a_desk_with_peers_and_the_wrong_key_or_none_is_told_so_too`, on real processes.

**Cost.** Anyone who can reach a keyed publisher's port can learn that it is there, and its key's public id. The answer is a fifth as long as the knock, and there are at most 50 a second.

**Attacked by someone else:** a key that the desk still accepts, at a publisher that had missed a rotation, [got round it](missed-rotation-taken-for-no-publisher.md).
