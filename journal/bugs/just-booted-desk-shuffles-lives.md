# A desk whose host booted after a publisher's lives began puts them in random order

Status: fixed

**Found by:** a tester of the core, on real processes, with the desk in a time namespace.

**How it showed.** With a window of 60 s, a rewind gave three closed lives out of order in 5 runs of 5. With default settings, a live map followed the elder of two twins in 3 of 7, while other desks followed the younger.

**Cause.** The library's instants counted from the boot, and stop at zero. Every earlier birth or close fell on that one instant.

**Fix.** They count from 18 years before the boot. Times that leave the library are still by `CLOCK_BOOTTIME`.

**Test.** `a_desk_that_has_just_booted_knows_which_of_two_old_publishers_is_the_younger`, in `lineside/src/clock.rs`.

**Cost.** None.

**Attacked by someone else:** real processes, each desk in a time namespace whose clock had just begun. Four lives came in order, 5 of 5, and a map followed the younger twin, 10 of 10. Thirty random runs of keyed state, in which some hosts had just booted, showed no wrong map.
