# An application that is slow over a few messages gets long batches, and in C grows old within them

Status: partly fixed

**Ended by** [the standby thread](../standby-thread.md) for a program that takes events one at a time: Rust's and Python's loops, Java's handlers, C's watcher and `lineside_next`.

**Left, and worse than before,** for one that is slow over C's array or Python's list. Nothing is learnt of it now, so a burst is handed over whole while it is fresh.
Real, in Python, with 30 ms for each message and two bursts of 100: 178 messages were over 0.35 s old with no `Behind`, and the worst 3.1 s. On f6e956b none was. Iterating, none is (one run each).
With 10 ms and bursts of 500, both builds had 445. `a_slow_application_that_takes_batches_whole_is_told_behind_during_a_burst` is expected to fail.

No notice can be put into a C array that has been handed over, so the cure is a short batch, which needs a limit or a guess at the application's speed. Guesses lost messages.
Python's list could judge as it is iterated. That was not built: a program that read it by index, and then looped over it for a log, would lose the notice.

What follows is from before the thread.

**Found by:** a tester who attacked [the fix for uneven frames](uneven-frames-get-one-message.md), on real processes.

**How it showed.** With no fault. A C desk took 30 ms over one message in 20, in bursts of 1,000. Of 84,000 messages it came to 2,568 when they were over 0.3 s old, with no `Behind`, and to the worst at 0.8 s (once 1.9 s). They were fresh when the array was handed over. Before that fix it was 1,308, and 0.6 s. Rust and Python loops end such a batch early, and saw 0.35 and 0.46 s.

**Cause.** From outside, a round with a slow message in it looks like one with a frame. Two rounds, or two spans, often showed an overhead by chance. That made batches larger, and chance with them.

**Fix.** None. The fix that made it worse is kept, since the old bug lost messages.

**Tried.** A line was fitted through the last dozen spans, and bounded the overhead and the batch if it showed that rounds were mostly work. On real processes the six C desks then had 257 such messages of 84,000, against 2,312 (one run each).
It was undone, since it lost messages. An application that is slow over its first messages and then draws frames stays on that line, at one message for each. On real processes it was up to 34 s behind, where it had been 0.3, and lost 58,523.
In a model, it also did little where slow messages are rare.

**Test.** `nor_are_a_few_slow_messages`, in `portion.rs`, is expected to fail. `nor_are_frames_that_take_as_long_as_each_message_once_did` guards against what that attempt broke.

**Attacked by someone else:** The fitted line starved a Python desk (2 runs) and a watcher (1 run) on real processes, and so was undone. The undoing was only read.

**Attacked by someone else:** With that attempt undone, seven real desks that were slow at first and then drew frames lost nothing, at 200 and at 10,000 messages a second. They were at most 1.4 s behind, or 4.7 s with a frame at every second poll. A watcher had all 5,080 updates within 0.3 s (one run each).
