# A successor that publishes nothing and closes during a desk's pause leaves a dead publisher's topic behind

Status: fixed

**Found by:** a tester of the fixes, on real processes.

**How it shows.** A job crashes. It runs again while a desk is not polling, publishes nothing, and closes. The desk's topic stays `Behind` until a later run of that name. Nothing is lost.

**Cause.** Not traced. On the fake clock the desk never weighs the second life as the first's successor. No fix was tried.

**Test.** `a_successor_that_comes_and_goes_within_a_pause_ends_the_wait_for_a_dead_publisher`, in `scenarios/freshness.rs`.

**In the end.** It lingers for half a second only, so it never answered, and only lives that had answered were weighed. One that closed now replaces an elder which has been unheard for a window, unless it is an old recording. The test passes.
