# A slow application gets `Silent` after the publisher is back

Status: fixed

**Found by:** the outside judge

**How it showed.** `Silent` came 1.7 s after the publisher had been heard again.

**Cause.** `Silent` and `Back` wait in the queue, behind messages.

**Fix.** When the publisher is back, a `Silent` that has been neither read nor lent is taken out, and no `Back` is told. Both stay if open notices lie between them, since `Back` says that those no longer stand.

**Not chosen.** Letting both overtake messages, as `Behind` does. They could then come before their epoch's `NewEpoch`, or `Back` before an open notice.

**Cost.** An application that is away for all of a short silence does not learn of it. A `Silent` that is in the batch that it is reading still comes, a second late at the most.

**Test.** `a_silence_that_has_ended_before_a_slow_application_reaches_it_is_told_only_with_an_open_notice`.
