# Made-up topics could take gigabytes from `ls` and `top`

Status: fixed

**How it showed.** 35 MiB of datagrams from 40 made-up publishers held 320 MiB in an observer, on the fake clock. It keeps 1,024.

**Cause.** Topics and streams were capped only for each publisher.

**Fix.** An observer keeps 262,144 topics and streams in all. Beyond that it still shows each publisher and how many topics it has, but does not list the rest.

**Test.** `an_observer_takes_no_more_for_made_up_topics_than_a_desk_may`, in `forged_tables.rs`.

**Attacked by someone else:** the cap holds, but [the dead kept their share of it, and a cut list looked whole](dead-lives-fill-an-observer.md).
