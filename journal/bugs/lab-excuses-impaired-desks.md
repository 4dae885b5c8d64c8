# The lab passes losses and silent gaps at a desk that has a fault

Status: partly fixed

**How it showed.** Three desks of four got no message and no notice, and `sim` said "PASSED: every promise kept". So it did where a desk lost what it had ample time to fetch.

**Cause.** Without `--stability`, any notice settles a message at an impaired desk. One that is impaired to the end, as by a `gbit` with no end, is let off the last messages that it lacks.

**Fix.** Such a run no longer claims every promise, and says how many messages were lost, and how many with no notice.

**Left.** It still gives 0. `--stability` and the swarm judge the first case, and nothing in the lab judges the second. `a_desk_that_loses_what_it_had_time_to_fetch_is_no_pass` and
`nor_is_one_on_a_slow_port_that_is_never_told_what_it_missed` are expected to fail.
