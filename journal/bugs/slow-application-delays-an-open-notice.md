# An application that was slow is told late that a publisher has died

Status: open

**How it shows.** On real processes (`dead-publisher`), an application was slow for 4 s, in which a publisher crashed. The open notices came after 13 s or more, though the window is 10 s. The desk was told `Silent` and `Behind`.

**Cause.** The window is counted from when the last heartbeat was read, and not from when it came (`Liveness::has_expired`). No fix has been tried.

**Test.** `an_application_that_was_slow_for_a_while_has_it_within_the_window`, in `scenarios/silence.rs`, is expected to fail.
