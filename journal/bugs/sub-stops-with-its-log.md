# `sub` stops early, and gives 0, when the reader of its standard error goes

Status: fixed

**How it showed.** `sub --count 300` printed 102 messages and gave 0. `watch` was alike, and `put` panicked on a full log.

**Cause.** A broken pipe on standard error was taken for one on standard output, as from `head`.

**Fix.** Notices that cannot be written are passed over (`say`). The exit code still tells of a loss.

**Test.** `sub_does_not_take_the_end_of_its_log_for_the_end_of_its_reader` and `state_is_kept_and_watched_with_a_full_log`.

**Attacked by someone else:** with standard error full, and with it closed. `sub` printed all 300 messages.
