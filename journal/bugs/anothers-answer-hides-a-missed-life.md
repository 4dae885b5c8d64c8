# What one desk was told of ended lives could hide a missed life from another

Status: fixed

**Found by:** an attack on [publishers that vouch for each other](heard-and-never-admitted.md), on the fake clock.

**How it showed.** A life began and crashed while a desk was cut off. The answer that a later desk got to its Recall was played to the first, which then never had its open notice.
Under a key that works at a desk with `peers`, since [what is sealed for one opens at another](copies-cut-off-a-desk-with-peers.md).

**Cause.** An answer leaves out the lives that ended before its asker subscribed, and did not say whom it was for.

**Fix.** It carries the Recall's token, and a desk takes only its own.

**Test.** `what_a_later_desk_was_told_of_ends_hides_no_life_from_an_earlier_one`.

**Cost.** The wire changed: Ends is 8 bytes longer.

**Attacked by someone else:** real processes under a key, with two desks that had missed two lives and a later one that was owed neither. Each was told what it was owed. No answer was replayed.
