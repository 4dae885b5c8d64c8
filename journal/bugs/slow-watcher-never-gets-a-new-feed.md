# A watcher that was slow over one feed never got the state of another

Status: fixed

**How it showed.** On real sockets, an application spent 10 ms on each of 500 changes a second. A second publisher's one key had not come 57 s after it was put. The watch was rightly not complete.

**Cause.** A watcher reads only when the application has taken everything, and then read 64 datagrams, which were 6 s of work. Each step of meeting a publisher and asking for its snapshot took that long, and a snapshot lives for 10 s.

**Fix.** For a watcher, a read of the groups stops at the first events, and takes about as many datagrams at a time as the application takes events in 10 ms. The key now comes after 14 s,
nearly all of which its publisher's first heartbeat spends in the socket. Reading ahead, as a subscriber does, would not do: a watcher can review its streams only when no event waits.

**Test.** `a_watcher_that_is_slow_over_one_feed_still_finds_another`, in `lineside/tests/held_up.rs`.

**Cost.** More system calls for a slow watcher. A `Transport` of one's own must implement `limit_batches` to benefit.
