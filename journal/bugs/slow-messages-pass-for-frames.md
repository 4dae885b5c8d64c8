# An application that is slow over a few messages gets long batches, and in C grows old within them

Status: fixed, but for a limit

**Ended by** [the standby thread](../standby-thread.md) for a program that takes events one at a time: Rust's and Python's loops, Java's handlers, C's watcher and `lineside_next`.

That made it worse for one that is slow over C's array or Python's list, since a burst was handed over whole while it was fresh.
Real, in Python, with 30 ms for each message and two bursts of 100: 178 messages were over 0.35 s old with no `Behind`, and the worst 3.1 s. On f6e956b none was.

**Python's list now judges its first loop.** A subscriber inserts the notice into the list itself, so later passes see it too. A list that has been indexed or copied is left alone, or the program could miss the notice.
A watcher's list ends early, as Rust's does. The iterator is native, so that a signal's handler never raises inside it.

**C's array then had as many events as the program had shown that it could take** in eight of its frames, and in twice `behind_after` at most. Messages that are older than `behind_after` have had their `Behind`, and are never held back, so the bound cannot lose any.

| Option for C, weighed on paper | Verdict |
|---|---|
| A bound on the span of ages | A burst has none |
| A fixed count | 256 is 7.7 s at 30 ms each. A count that is small enough keeps a screen that polls once a frame behind for good |
| Keep the largest batch that was ever handled in time | It suits frames best, but is learning, and fails a program that turns slow |
| Double within a burst | A program that polls once a frame needs 7 frames for a burst of 1,000 after a lull. At 10 frames a second it is `Behind` for a frame after one of over 56 |

Doubling was built first, and made a screen `Behind` at every burst. Real, in C on loopback, one poll a frame, one run of 9 s each on busy cores:

| | f6e956b | Doubling | What fits twice `behind_after` | **And eight frames** |
|---|---|---|---|---|
| Six bursts of 5,000, frames of 16 ms: mean age in ms (`Behind` notices) | 32 (0) | 130 (0) | 18 (0) | 17 (0) |
| Frames of 50 ms | 108 (1) | 265 (6) | 44 (0) | 44 (0) |
| Frames of 100 ms | 259 (1) | 296 (6) | 96 (1) | 96 (1) |
| Bursts of 1,000, and frames that turn from 0.1 to 100 ms | 61 (1) | 195 (4) | | 110 (3) |
| 30 ms for each message: oldest with no `Behind`, in ms (how many over 300) | 453 (6) | 694 (28) | 693 (20) | 452 (12) |
| 30 ms for one message in 20, of 3,000 | 332 (5) | 392 (91) | 843 (818) | 422 (125) |

**The last row had a cause.** The estimate of the frame crept up whenever two batches running were not both quick. Long batches made it so, and were then allowed to be longer.
Now only a batch of one event can show that the frame has grown, and the rest of a batch's time must fit an eighth of `behind_after`. That alone left random slowness at 569 and 591 ms, since one lucky batch doubled the next.
So a program with no frames also gets no more than half the events that lie between its slow batches. The same C program, on busy cores:

| | f6e956b | Now |
|---|---|---|
| Frames of 16, 50 and 100 ms: mean age in ms (`Behind` notices), one run | 32 (0), 103 (1), 243 (1) | 44 (0), 62 (0), 88 (1) |
| Frames that turn from 0.1 to 100 ms | 115 (1) | **140 (3)** |
| 30 ms for each message: oldest with no `Behind` (how many over 300), two runs | 457 (6), 459 (6) | 274 (0), 276 (0) |
| For every 20th, of 4,000 | 279 (0), 312 (9) | 287 (0), 279 (0) |
| For one in 20 at random | 353 (16), 339 (6) | 306 (2), 310 (3) |

A program that begins to draw frames needs eight of them before they are timed, and is told `Behind` meanwhile.

**Tests.** `a_slow_application_that_takes_batches_whole_is_told_behind_during_a_burst`, `test_a_slow_loop_over_a_list_is_told_before_its_first_old_message` and the two after that.

**The limit.** A C program that turns slow within a large array is told only after it. The limit outlasts a lull, so that includes one that was quick over the last burst and is slow over this one.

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
