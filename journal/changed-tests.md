# Tests that changed as bugs were mended

Each row is an existing test, judge or workload whose expectation changed. *Checked* is the verdict of someone who did not write the change.

| Test | What changed | Why | Checked |
|---|---|---|---|
| `ctrl_c_closes_the_stream_and_is_no_loss`, `with_sources_named_the_switch_sends_…`, `ls_shows_publishers_and_topics_…` | They pass over the notices that come and go | On a starved machine those notices are true, and came where the test took the next event for another | |
| `the_bus_crosses_a_router_only_with_a_ttl_above_one_…` | The same | The same. The bus was also late, which now has a test on the fake clock | |
| `a_subscriber_that_its_switch_has_forgotten_joins_again` | It asks the switch whether the desk has joined again, and no longer waits for `Silent` | The cure can come before `Silent` is due | |
| The harnesses of `lineside/tests/api.rs`, `lineside-cli/tests`, `bindings/tests/tests/state.rs` and the audit; the scenarios that need a publisher to be gone soon after its close | They set `close_linger` to 500 ms | That was the default, so each runs exactly as before. Their windows are minutes long, or they are about a publisher that has gone. The new default has tests of its own | |
| All of `lineside-state/tests/scenes` | Their desks make calls in the order that `Watcher` does, a socket holds 2,000 datagrams (200 in `chaos`) whether or not it is paused, and freshness is judged after every batch | The old order hid a fault, and nothing judged `Stale`. No assertion or seed changed | |
| `a_stream_that_waits_for_its_turn_on_a_slow_screen_is_stale_meanwhile`, `a_slow_screen_that_heard_only_of_a_streams_freshness_…` | Replaced by `a_slow_screen_is_given_every_stream_at_each_look_and_hears_of_every_removal` | Both demanded that a look leave streams out, which was the bug. The new one demands every stream, in step and fresh, and the same removals | |
| The simulator's conflating screen | It is given all changes at each frame | So is a real one now. Its judge is unchanged | |
| The checker: `a_healthy_desk_may_lose_only_on_an_overfull_path`, `assert_breaches`; a tunnel's impairment in FORMAT.md | A loss is excused above 1.0 full, not 0.65. A freeze is no pass. A tunnel impairs as a fault of one second | Stricter | |
| `every_promise_is_kept_under_every_fault`, the tests of `fabric.rs`, `networks`' `expect_nothing_lost`, the swarm's `trial` | They accept the new verdict `LATE`, and the last two `NOT PROVEN` as far as they did | Each demands what it did before. `LATE` was a pass, and on real processes it measures the machine | |
| The audit's `NOT PROVEN` | Any run with over a fifth of its time excused. Every pair is weighed, not only those with no fault | Stricter | |
