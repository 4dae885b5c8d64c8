# `pub` and `put` told of an error ten seconds late, and `replay --onto` not at all

Status: fixed

**How it showed.** After a bad line `put` sat for 10.3 s without a word. `replay --onto` gave 0 when a firewall refused every datagram.

**Cause.** On an error the publisher was dropped, which now [waits for the window](close-cut-the-window.md), before the error was printed. The replay dropped its publishers, and so their results.

**Fix.** All three end by `closing.rs`, which tells of an error first, says why it stays, and fails if the close does.

**Test.** `pub_and_put_tell_of_an_error_before_they_stay_for_the_window` and `a_replay_onto_a_bus_fails_if_the_kernel_refuses_every_datagram`.
