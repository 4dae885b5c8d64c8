# A clean close took the window away after half a second

Status: fixed

**How it showed.** A desk that was cut off for 0.7 s over a close lost the last messages, and was told only `Silent`. One that was paused for as long never heard of a
publisher that opened, published and closed meanwhile, as `lineside pub` does. A healthy desk on a 100 Mbit port got 13,112 of a last burst of 50,000 (real).
The promises excuse only a crash.

**Cause.** A closed publisher stayed for a fixed `close_linger`, 500 ms by default, whatever its window held.

**Fix.** By default it stays until its last message has left the window (`Window::needed_until`), and 500 ms at least. That depends on the clock alone: snapshots, which
desks can ask for, do not count. A `close_linger` that is set is kept to exactly. The roll call lets go of a closing publisher's host only in its last 500 ms, since the
successor may share it. `pub` and `put` say why they wait, and Python's `close` can be interrupted.

**Tests.** Fake clock: `a_message_stays_repairable_for_the_window_though_its_publisher_closes`, `a_publisher_that_opens_publishes_and_closes_during_a_pause_is_delivered`,
`a_close_lasts_until_the_last_message_has_left_the_window_whatever_the_desks_do`. Real: `a_clean_close_does_not_cut_the_window_short_for_a_desk_that_is_fetching`,
`pub_stays_for_the_window_says_why_and_ends_at_a_second_ctrl_c`, `test_ctrl_c_ends_the_wait_of_a_close`.

**Cost.** `close`, and so `lineside pub`, takes up to 10.25 s where it took 0.5 s. For that long the process keeps its window's memory, its heartbeats and one of the host's 16
`unicast_ports`. A program that closes and opens again on one thread is off the bus meanwhile, unless it closes on another. In Rust, `close_linger` is now an `Option`.

**Attacked by someone else:** on the side of the library, the command and the bindings. The wait [held up programs](a-close-holds-up-the-program.md), [errors](errors-told-after-the-close.md), [a publisher with no address](close-waits-with-no-address.md) and [successors that needed a port](closing-publishers-take-every-port.md). All four are mended. Also: on the fake clock, 200 jobs lingered, up to 100 at once, while desks were cut off, paused, or started with a rewind. That found only [a rewind after `Closed`](rewind-after-closed.md) and the two faults of order in [succession](life-found-after-its-successor.md).
