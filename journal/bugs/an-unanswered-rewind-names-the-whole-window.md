# A rewind that gets no answer names messages from long before its start

Status: fixed

**Found by:** the swarm (seed 4000000000515528)

**How it showed.** A publisher crashed behind a long queue just as a desk renewed a subscription. The desk got `Overtaken` for a message of 7 s before, from between two earlier subscriptions.

**Cause.** The queue made the publisher's clock seem to have stood still, so the subscription went back as a rewind does. With no answer, and no heartbeat from before its start, it reached over the whole window.

**Fix.** The last message that was delivered bounds it too, if that is older than the start.

**Cost.** Eight bytes for each stream.

**Test.** `a_rewind_that_its_publisher_never_answers_names_nothing_from_before_an_older_delivery`.
