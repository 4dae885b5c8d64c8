# With a long window, later desks wait for a large state

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** With 50 MB in one topic and a window of ten minutes, seven desks that started one after another were complete in about 1 s each. The eighth and ninth took 31 s, and said meanwhile that they were incomplete. With a window of 10 s none took over 3.4 s.

**Cause.** A snapshot is kept for a window, though its desk had it in a second. Once snapshots take `state_bytes`, the topic rests for a share of the window, so that they stay within their memory (`keeper.rs`, `admit`).

**Tried.** Keeping a snapshot for at most 10 s. On the fake clock that ended the wait. But a desk goes on with the next snapshot only by whole values, so one that needs 17 s for a value was not in step after 55 s, with a window of 60 s, where now it is. That breaks a promise, so it was undone. `a_value_that_takes_a_third_of_a_long_window_to_fetch_comes` now guards it.

**Fix.** When snapshots fill `state_bytes` and another is wanted, those that nobody has fetched for 2 s are withdrawn, oldest first, and a topic rests only while they still fill it. A desk that comes back for one is sent an expired offer, and goes on with the next. Freeing them unasked would have left that desk fetching nothing until the time that it had been promised.

**Test.** `a_desk_does_not_wait_for_snapshots_that_earlier_ones_have_done_with`, and two beside it for a paused desk and a slow one.

**Cost.** Snapshots share one log, so a slow desk on the oldest keeps all later ones, and others then wait as before.

**Attacked by someone else:** not yet
