# A log that cannot be written kills a publisher's thread, and `publish` goes on saying yes

Status: fixed

**How it showed.** With standard error on a full disk, the interface went down for 200 ms. `pub` accepted 500 messages and gave 0, and the desk got 102 and no loss notice. On a bus with a key, one stray datagram did the same. With a log that was only stuck, heartbeats stopped.

**Cause.** Three faults. The logger reported a failed write by a call that panics. Warnings were written by the thread that runs the bus, under its locks. And `publish` could not see that the thread had died, whatever killed it.

**Fix.** The command and the three bindings ignore a failed write. Once a bus is open, each warning is written by a thread of its own (`log.rs`), and beyond 16 stuck ones they are dropped. When the publisher's thread dies, `publish`, `put` and `close` fail with `CannotSend`.

**Test.** `operators/logs.rs`, and `a_publisher_whose_thread_has_died_accepts_no_more_messages`.

**Cost.** Two warnings of the same moment may come in either order, and one from the last moment of a process may not come.

**Attacked by someone else:** with standard error full, and with it closed, while the interface went down for 200 ms. All 300 messages came.
