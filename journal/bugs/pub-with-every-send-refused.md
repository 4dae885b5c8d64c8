# `pub` gives 0 when a firewall refuses every datagram

Status: fixed

**How it showed.** With a rule that drops all outgoing UDP, `pub` said nothing and gave 0.

**Cause.** Only two errors of a send were logged, and closing could not fail.

**Fix.** Any refusal of multicast but a full buffer is logged. `close` fails, in every language, if the kernel refused all that was sent while it lasted.

**Test.** `pub_fails_if_the_kernel_refuses_every_datagram`, and `every_language_outlives_a_full_log_and_fails_a_close_that_sends_nothing`.

**Cost.** `close` returns a result in Rust, and a status in C.

**Attacked by someone else:** `replay --onto` [still gave 0](errors-told-after-the-close.md).
