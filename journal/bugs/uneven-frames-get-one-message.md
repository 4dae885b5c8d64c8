# An application whose frames are uneven gets a message or two for each, and loses the rest

Status: fixed

**Ended by** [the standby thread](../standby-thread.md). What follows is from before it.

**Found by:** a tester of the clients, on real processes.

**How it showed.** With no fault, at 2,000 messages a second. Python's `async for` beside a task that draws, two polls for each frame, or frames of random length left desks 17 to 39 s behind in 40 s. Up to 20,557 messages of 80,000 were named lost.

**Cause.** [Overhead was told from work](one-message-for-each-frame.md) by two rounds running. After a quick round the batch doubled, the frame fell on that larger batch and was taken for work on it, and so the batch shrank again.

**Fix.** Where rounds keep being at odds with each other, the overhead is also worked out from spans of eight, and a whole span is given another size if the last two were alike. A frame after the last few waiting messages no longer shrinks the batch.

**Test.** `so_does_one_whose_frames_are_uneven_or_not_in_every_round`, in `portion.rs`.

**Cost.** An application that is slow over a few messages at random looks the same for a while. In a model with 100 ms for one message in a hundred, and an endless backlog, its batches took 0.15 s on average and 3.3 s at worst, where they had taken 0.03 and 0.7.

**Left.** Rerun on real processes, no desk lost anything, and most were under 1 s behind. But random frames take seconds to learn, and that desk was up to 5 s behind, as it was told: `with_random_frames_it_keeps_up_with_a_light_feed_from_the_start` is expected to fail. With two polls for each frame of a whole second it takes so long that one real run lost 506 messages.

**Then.** Two or four rounds make a span if they have taken 450 ms. In a model with 50,000 messages a second (100 fresh draws), two polls for each frame of a second left a desk at worst 13 s behind, where it had been 20 s, and 6 s where it had been 10 with frames of half a second.
The first is still over the window. Random frames gained a tenth. `one_that_polls_twice_for_each_frame_of_a_second_has_got_going_within_the_window` shows it.
It costs some others time. In an attacker's model of 6,000 applications 754 did better and 169 worse. The worst of those drew uneven frames of half a second after some slow messages, and was 12 s behind, where it had been 4.

**Attacked by someone else:** On real processes the first case lost nothing, and nor did ten watchers with uneven frames, nor C desks with two to ten polls for each frame of up to 0.5 s; with two polls for each frame of 1 s, one was 18.6 s behind and lost 506 messages (one run each). A C desk with no frames, that takes 30 ms over one message in twenty, now handles about twice as many over 0.3 s old before `Behind`: 2,568 of 84,000 against 1,308, up to 0.8 s old, and once 1.9 s. Rust's iterator stayed under 0.4 s, and Python's loop under 0.5 s.
