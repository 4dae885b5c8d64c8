# A topic that is declared during a cut passes for current, and can be lost with no notice

Status: fixed

**How it showed.** A publisher declared a topic and published on it while a desk could not hear it. After 8 s the desk had no `Behind`. If the publisher then restarted, no notice covered the messages: 36 at 3 desks, in every run of real processes.

**Cause.** A desk doubted its list of a publisher's topics only if a heartbeat had counted more, and gave the notice for `>` only if some other topic of that epoch was wanted.

**Fix.** The list is as old as the last heartbeat that bore it out. If a subscription could select a topic that is not on it, that age counts as the lag of `>`, and the epoch gets the open notice for `>` when it is replaced or has been unheard for a window. `Behind` ends when the application has had that notice.

**Test.** `a_topic_declared_while_its_publisher_cannot_be_heard_does_not_pass_for_current` and `unknown_topics_are_behind_again_as_soon_as_their_publisher_is_back` in `scenarios/freshness.rs`. In `scenarios/discovery.rs`: `a_topic_declared_during_a_cut_is_named_when_its_publisher_restarts`, `a_topic_declared_during_a_cut_is_not_passed_over_when_its_publisher_restarts` and `a_topic_that_a_heartbeat_counted_is_named_though_no_other_was_wanted`.

**Cost.** Any publisher may declare any topic. So nearly every desk is told `Behind` of `>` while any publisher is unheard, for 10 s at the most, and gets one notice for `>` at every crash. A slow application is told `Behind` of `>` as well.

**Attacked by someone else:** 180 mixes of cut, pause, drop, crash, close and restart around a new topic. Its message was always delivered or named. `Behind` was not judged.
