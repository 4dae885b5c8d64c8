# Under `timeout`, `pub` dies without closing and `record` loses its tail

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** 5 runs of 20 on busy cores ended with 143. Desks got an open notice, and the recording was cut short.

**Cause.** `timeout` signals its child and then its group, and that counted as a second Ctrl-C.

**Fix.** The same signal again within 200 ms is the same request.

**Test.** `one_signal_that_comes_twice_is_one_request`.

**Cost.** A very quick second Ctrl-C needs a third. Each command has one more thread.

**Attacked by someone else:** 40 runs of `pub` and `record` under `timeout` on busy cores, at 8ee4236. All gave 0, and every recording had its last line.
