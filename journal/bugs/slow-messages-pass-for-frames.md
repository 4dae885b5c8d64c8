# An application that is slow over a few messages gets long batches, and in C grows old within them

Status: partly fixed

**Found by:** a tester who attacked [the fix for uneven frames](uneven-frames-get-one-message.md), on real processes.

**How it showed.** With no fault. A C desk took 30 ms over one message in 20, in bursts of 1,000. Of 84,000 messages it came to 2,568 when they were over 0.3 s old, with no `Behind`, and to the worst at 0.8 s (once 1.9 s). They were fresh when the array was handed over. Before that fix it was 1,308, and 0.6 s. Rust and Python loops end such a batch early, and saw 0.35 and 0.46 s.

**Cause.** From outside, a round with a slow message in it looks like one with a frame. Two rounds, or two spans, often showed an overhead by chance. That made batches larger, and chance with them.

**Fix.** A line is fitted through the last dozen spans. If it shows that rounds are mostly work, it bounds the overhead and the batch. It is forgotten when messages suddenly cost three times as much.
In a model of that desk (60 s, 100 fresh draws), 106 messages of 15,000 were handled over 0.3 s old in a batch that began fresh, where 501 had been. The worst was 0.38 s on average, and had been 0.63.
On real processes the six C desks that first showed it had 257 such messages of 84,000, and the worst was 0.39 s old. The build before had 2,312, and 0.60 s (one run each).

**Test.** `nor_are_a_few_slow_messages` and `frames_that_follow_slow_messages_are_not_taken_for_more_of_them`, in `portion.rs`.

**Cost.** Such an application that then begins to draw frames learns them later. In the model it was at worst 2.9 s behind with frames of 100 ms (1.7 before), and 11 s with frames of a second (9 before).

**Left.** The line needs some 40 rounds with a backlog. Where slow messages are rare, a burst is over in fewer: with 100 ms for one in 100 the model had 1,139 such messages (1,899 before), and with one in 300 as many as before.
Until the first slow one comes, nothing tells such an application from a quick one. `nor_are_fewer_and_slower_ones` is expected to fail.

**Attacked by someone else:** not yet
