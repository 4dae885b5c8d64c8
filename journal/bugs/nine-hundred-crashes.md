# After 900 crashes a desk never finds a publisher again

Status: fixed

**How it showed.** A desk 60 ms away, or one that polled every 33 ms, admitted nobody once it had outlived 900 lives, and was told nothing (fake clock). That is a crash loop of three minutes.

**Cause.** Dead epochs kept the table nearly full for good. In a full table an epoch has 25 ms to answer, which is meant for floods of forgeries.

**Fix.** The dead may fill only half of the table. Beyond that they are forgotten, but for the little that keeps them from being [told twice](epoch-told-twice.md). And epochs are hurried only if many of them have yet to answer, since the silent can fill the table for a window.

**Test.** `a_distant_desk_that_has_seen_nine_hundred_crashes_still_finds_a_new_epoch`, `a_desk_that_polls_once_a_frame_finds_a_publisher_just_after_a_thousand_others_crashed` and `a_desk_that_polls_once_a_frame_and_has_seen_nine_hundred_crashes_still_finds_a_new_epoch`, in `scenarios/discovery.rs`.

**Attacked by someone else:** 520 to 2,500 lives that crashed or closed, and then a poll each 100 ms. The new publisher was found.
