# In Python and Java, one publisher's close held up the rest of the program for ten seconds

Status: fixed

**How it showed.** It came with [the close that keeps the window](close-cut-the-window.md). In Python, the thread that happened to collect a forgotten publisher stood still
for the window, which is long enough for its subscriber to lose messages. At exit, and in asyncio once its pool of threads was full, publishers closed one after another,
and the later ones passed for live meanwhile. In Java, `publish` on another thread waited for the whole close before it failed.

**Cause.** Each waited as it had when a close took half a second: in a finalizer, in a shared pool, under the handle's lock, or on the cleaner's one thread.

**Fix.** In Python a close begins apart from the wait for it. Collection only begins it, exit begins all and then waits, and asyncio waits without a thread.
In Java it runs outside the lock, and a forgotten handle is closed on a thread of its own.

**Test.** `test_one_publishers_close_holds_up_nothing_else` and `aCloseThatStaysToRepairHoldsUpNoOtherCall`. Java's cleaner has no test.
