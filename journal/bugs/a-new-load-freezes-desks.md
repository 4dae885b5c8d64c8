# A new load freezes desks that have no fault

Status: fixed

**Found by:** runs at full size, in the simulator.

**How it showed.** Simulated: as the feeds began, desks on narrow ports froze for 420 ms (`workloads/strained/merging.toml`). At full size, with feeds that tick together and 128 KiB of switch buffer,
the first tick lost 6.6 million packets, and the desks took 0.6 s to get over it.

**Cause.** An idle publisher had the shortest blocks, which are the dearest, and spread no burst. The first word of strain came 50 to 100 ms after the overflow had begun.

**Fix.** A publisher counts its messages. When they are over twice the most that it has lately carried, it takes the longest block time at once, and then falls by degrees as after any strain (`publisher/live/surge.rs`).
It takes fresh strain on two hosts to stop that fall, so one sick desk cannot keep everybody slow. A bus of under 4 MB a second in all [begins at 16 ms](strain-floods-slow-ports.md), and a window of under 2 s is excepted.

**Tried.** A start at 16 ms overflowed the uplink of large world 503 within 0.3 s. Any start that is paced at all holds messages for longer than 10 ms, and a publisher cannot tell beforehand a network that needs it from one that does not.

**Test.** `a_new_load_on_narrow_ports_freezes_nobody`, in the simulator's `strained.rs`. Three draws now freeze for about 100 ms.

**Cost.** On any network, the messages of such a load are up to 80 ms late for its first second, and blocks are at their shortest only after 2 s. So it is after each restart of a busy publisher.
This is also why `peak`'s longest wait rose to over 200 ms: a quiet lane's loss waits for the pacer, a block and a probe. Simulated with a tenth of the rate and of the desks, it is 207 ms, and 28 with a window too short for a slow start.
Desks whose `held_bytes` holds only 60 ms of the feed, on a path with 5% loss, overflow it on long blocks: with a window of 0.5 s they froze for 350 to 405 ms in six draws, where they had frozen for 120 to 145.
That is why short windows are excepted. Such desks with a longer window were not tried.
Two tests allowed 10 ms. Their limits stay, and are expected to fail: `publishers_that_restart_together_delay_no_message_by_ten_milliseconds` and `nor_is_any_message_of_that_busy_desk_ten_milliseconds_late`.

**Since [the new recovery](../data-plane-status.md),** `publishers_that_restart_together_delay_no_message_by_ten_milliseconds` passes unchanged, and no longer counts as an expected failure.
So does the other, now `a_heavy_new_load_is_never_ten_milliseconds_late_at_a_desk_that_is_slow_to_wake`.
