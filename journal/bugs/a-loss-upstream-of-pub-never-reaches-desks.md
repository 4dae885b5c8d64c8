# A loss upstream of `pub --input jsonl` never reached desks

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** After `{"event": "loss"}` desks got the next message, or a clean `Closed`, and gave 0. A member could also `skip` or `end` over the lost events.

**Cause.** Only `pub`'s own exit code recorded the loss.

**Fix.** A plain publisher ends its epoch without a close and begins another, which every release's desks report as an open `Loss`. A member is stale until its next number, and does not call lost numbers unused. See [the options](../telling-desks-of-a-loss-upstream.md).

**Test.** `a_loss_upstream_reaches_desks_in_its_place_and_those_that_resume_from_a_history` and `a_member_does_not_skip_or_end_over_what_its_source_has_lost`.

**Cost.** Input pauses for about 0.5 s at a loss, at most once in 2.5 s. The old epoch's window then goes, so a desk that is cut off just then, or rewinds later, loses those messages too unless there is a history. It gets the same notice.
