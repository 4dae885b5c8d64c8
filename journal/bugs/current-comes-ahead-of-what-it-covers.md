# `Current` comes ahead of a rewind's notice, or of a successor's backlog

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A slow desk's topic was `Current` 1.5 s ahead of its `Overtaken`. After a restart that a desk had missed, 482 topics were `Current` for up to 84 ms while messages of 3.5 s ago had yet to come.

**Cause.** `Overtaken` was dated by the stream's present place, and not by what it names. A replaced epoch stopped keeping its topics behind at its successor's first answer, before the successor's names had come.

**Fix.** `Overtaken` is dated by the start of its rewind. An epoch that is over goes on keeping its topics behind for as long as a namesake is behind on names that it has declared.

**Test.** `a_topic_is_behind_while_its_rewinds_notice_waits`, `a_dead_publishers_topic_stays_behind_until_its_successor_has_named_its_topics`.

**Cost.** One more pass over the active epochs in each survey.
