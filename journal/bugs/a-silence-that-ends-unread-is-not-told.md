# A silence that ends before a slow application reaches it is not told

Status: fixed

**Found by:** [a check of changed promises](../changed-tests-after-a3cc20fb.md).

**How it showed.** An application that was away or late heard nothing of a publisher's pause of a second. The last release told `Silent` and `Back`.

**Cause.** [An earlier fix](a-slow-screen-reads-notices-that-are-out-of-date.md) withdrew both, because behind a backlog they came seconds after the publisher was back.

**Fix.** Both are told, and go to the front of the queue at the next poll. They pass no other news of their epoch.

**Not chosen.** A `Silent` that still stands could overtake too. But programs take a later message as a sign of life, as `replay --onto` does, so it keeps its place after the publisher's last messages, as in the last release.

**Tests.** `a_silence_that_has_ended_before_a_slow_application_reaches_it_is_told` and `silences_that_end_behind_a_backlog_…`. They replace two that demanded the withdrawal.

**Cost.** In one real run of `dealt-old-screens`, a slow C desk was told `Silent` 1.1 s after the silence had ended, which that scene calls false. It was not traced.
