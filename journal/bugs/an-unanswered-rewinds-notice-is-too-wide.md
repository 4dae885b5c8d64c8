# An unanswered rewind's notice reaches back before the rewind

Status: open

**Found by:** random runs, and again an outside test of the core.

**How it showed.** A desk that was cut off rewound to 7 s. Its `Overtaken` named messages from 0.1 s.

**Cause.** Only the publisher knows when its messages were published. With no answer, the desk assumes the whole window.

**Fix.** None yet. The desk would have to keep, for every stream that it does not follow, a list of numbers by time. The notice is too wide, and hides nothing.

**Test.** `an_unanswered_rewinds_notice_names_nothing_from_before_the_rewind` is expected to fail.

**Cost.** None.
