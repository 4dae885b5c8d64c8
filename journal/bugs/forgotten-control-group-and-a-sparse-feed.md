# A switch that forgets only the control group still makes a sparse publisher silent

Status: open

**How it shows.** On the fake clock, a desk's only publisher sends a message every 260 or 350 ms. In about half of 16 timings it is called `Silent`, though it is well. With a message every 200 ms or less, every second, or beside two idle publishers, it never was.

**Cause.** Not traced. [The reminder](forgotten-control-group-called-silent.md) needs lanes that go on with no break of 200 ms, and a lane's packet also cancels the confirmation that multicast is missing. No fix has been tried.

**Test.** `so_is_one_that_forgets_it_while_the_only_feed_has_four_messages_a_second`, in `scenarios/unicast.rs`, is expected to fail.
