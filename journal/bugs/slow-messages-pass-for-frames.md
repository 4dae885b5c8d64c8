# An application that is slow over a few messages gets long batches, and in C grows old within them

Status: open

**Found by:** a tester who attacked [the fix for uneven frames](uneven-frames-get-one-message.md), on real processes.

**How it showed.** With no fault. A C desk took 30 ms over one message in 20, in bursts of 1,000. Of 84,000 messages it came to 2,568 when they were over 0.3 s old, with no `Behind`, and to the worst at 0.8 s (once 1.9 s). They were fresh when the array was handed over. Before that fix it was 1,308, and 0.6 s. Rust and Python loops end such a batch early, and saw 0.35 and 0.46 s.

**Cause.** From outside, a round with a slow message in it looks like one with a frame.

**Fix.** None. The fix that made it worse is kept, since the old bug lost messages. Timing the loop over each batch would tell the two apart in Rust, Java and Python, but C's array gives no such sign. That was not tried.

**Test.** `nor_are_a_few_slow_messages`, in `portion.rs`, is expected to fail.
