# Each try of quicker lanes freezes the desks behind a narrow link

Status: fixed

**Found by:** runs in the simulator.

**How it showed.** Simulated, with no fault: behind an uplink with 1.5 times the room that it needs, 12 desks froze for 0.3 to 0.8 s some seconds after the feeds began, in five draws of six. With 1.3 times the room they lost messages.

**Cause.** Thin lanes were merged only while blocks were 32 ms or more. As blocks fell below that the lanes parted, and the link was offered 1.46 of its speed where it had been offered 0.95.

**Fix.** Lanes that strain has merged stay so until blocks are at their shortest (`publisher/live/block_time.rs`). Until then the cost rises by degrees, and desks see a queue before it overflows.

**Test.** `a_try_of_quicker_lanes_does_not_overflow_a_narrow_link`, in the simulator's `strained.rs`. After the first 2 s, p99.9 is now 42 to 52 ms in those six draws.

**Cost.** After strain, the desks of a small bus get what they do not want for 2 s longer.

**Attacked by someone else:** Real processes, one run of 24 s with 12 desks behind 1.5 times the room. The link dropped nothing, and no message took over 118 ms.
