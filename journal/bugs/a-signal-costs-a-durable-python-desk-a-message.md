# Ctrl-C makes a durable Python desk skip a message

Status: fixed

**Found by:** two outside tests, of the clients and of users' reports.

**How it showed.** After Ctrl-C and `save`, one restart in three to six lacked a message, with no `Loss`.

**Cause.** The bookmark moved in a native call, and Python runs a signal's handler as any native call returns. A server's `receive` had the same mistake, and its caller got `Unknown` for a request that no application saw.

**Fix.** Both take their item by a step of a `for` loop, after which no handler runs, as the plain subscriber does. The first attempt still lost 11 messages in 40 interrupts: `__iter__` was a generator whose `while` loop is compiled with its test at the bottom, so a backward jump, which also runs handlers, lay between the take and the `yield`. It is now a plain `__next__`.

**Test.** `test_a_signal_that_ends_a_loop_loses_nothing`, for four kinds of handle.

**Cost.** None was seen.
