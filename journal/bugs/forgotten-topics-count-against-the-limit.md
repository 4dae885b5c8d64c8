# Forgotten topics count against the limit

Status: fixed

**Found by:** an outside test of streams, on real processes

**How it showed.** A publisher had retired and forgotten 65,536 plain topics. `declare_state` gave `TooManyTopics`.

**Cause.** A stream's number keeps its kind, and both kinds shared 65,536 numbers.

**Fix.** There are twice as many, which is enough for either kind to have had them all. Letting a number change its kind would have touched its window, lane and shadow at both ends.

**Cost.** The wire allows stream numbers below 2^17.

**Test.** `a_publisher_that_has_forgotten_the_most_plain_topics_can_declare_one_of_state`.
