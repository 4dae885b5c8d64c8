# An application that was slow is told late that a publisher has died

Status: fixed

**Found by:** the check on real processes (`dead-publisher`).

**How it showed.** An application was slow for 4 s, in which a publisher crashed. The open notices came after 13 s or more, though the window is 10 s. The desk was told `Silent` and `Behind`.

**Cause.** The window was counted from when the last heartbeat was read, and not from when it came.

**Fix.** It is counted from when that reached the socket, by the kernel's stamp. The publisher must still have been silent for 400 ms of the desk's own listening.

**Test.** `an_application_that_was_slow_for_a_while_has_it_within_the_window`, in `scenarios/silence.rs`.

**Cost.** A pause that overflows the socket and a cut that follows it now count together towards the window, as one long cut would.
