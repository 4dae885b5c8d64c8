# A poll sleeps through a signal

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** C loggers ran `while (!stop) lineside_poll(..., -1, ...)` beside 40 idle publishers. Ten of ten still ran 5 s after SIGTERM. Rust's polls and `lineside_watcher_poll` shared the code.

**Cause.** An idle desk naps between reads, and `thread::sleep` goes on after a signal. A handler that ran between two waits was missed too. So was one whose signal came while the sockets were readable, and a watcher only guessed at a signal from a wait's having been short.

**Options.** A nap that reports `EINTR` would leave the time between waits, which on a bus that is busy with other topics is most of the time. A call that wakes a poll would be a new feature, and every program would have to use it.

**Fix.** A poll that may wait blocks the thread's signals, and lets them in only within `ppoll` (`sys/signals.rs`). A signal that comes just before the call is still the program's to deal with, as with `read`.

**Tests.** `a_signal_that_comes_between_two_waits_ends_a_subscribers_poll`, and the same for a watcher. Both failed without the fix.

**Cost.** Two more system calls for each poll that waits, and one or two for each further wait in it. A poll that finds events, or has a timeout of zero, makes none more in a subscriber.
