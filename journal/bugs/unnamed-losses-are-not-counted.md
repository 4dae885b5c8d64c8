# A loss notice for `>` is not counted, so no alarm fires

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A desk was told of a job that lived and died within its cut, and `loss_notices` stayed 0.

**Cause.** Only a stream's notices were counted.

**Fix.** Both kinds of notice for `>` are counted.

**Test.** `a_notice_for_topics_that_were_never_named_is_counted`.

**Cost.** None.

**Attacked by someone else:** on real processes at 8ee4236, with three jobs that crashed within a cut and one that crashed in sight. The counter equalled the notices each time.
