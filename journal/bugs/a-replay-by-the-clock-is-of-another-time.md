# A replay by the clock was of another time

Status: fixed

**Found by:** outside tests of the operator's tools.

**How it showed.** After the recorder's clock was set back by 8 s, or its host was suspended, replays gave other seconds' messages with exit code 0. `13:57+01:00` lost its offset.
`--until 14:05` took the next day on the eve of summer time, and a time that came twice was taken early.

**Cause.** `record` used `CLOCK_MONOTONIC`, and noted no step back. The time library's civil types accept an offset and drop it, and a day was taken to have 24 hours.

**Fix.** Events are timed by `CLOCK_BOOTTIME`, each step of the wall clock is recorded, and `Timeline` finds a period or calls it ambiguous. Typed times are parsed into their pieces, and days are counted by the calendar.

**Test.** `a_time_that_the_clock_showed_twice_or_wrongly_or_never_is_ambiguous`, and the tests of `wall_time.rs`. No test in CI suspends a host.

**Cost.** Once a clock has been put right by over 1.1 s, all earlier times of that run give 3 when asked for by the clock.
