# A desk whose heartbeats were lost takes itself for frozen, and delivers messages from before a subscription

Status: fixed

**Found by:** the random model (seed 12001126).

**How it showed.** A desk heard no heartbeats for 3 s, and then found a new publisher. It delivered a message that was 1.5 s older than its subscription.

**Cause.** A [freeze is suspected](frozen-machine-joins-late.md) if all publishers fall silent just as a new one is found. One that had long been silent still answered hellos, and so counted as heard until then.

**Fix.** One that is silent already does not count.

**Test.** `a_publisher_that_answers_though_it_has_long_been_silent_is_no_sign_of_a_frozen_desk`.
