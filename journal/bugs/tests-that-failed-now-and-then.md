# Seven tests fail now and then

Status: fixed

**How it showed.** Each program of real-process tests was run ten times on busy cores, three of them *starved*: at `nice -n 8`, on one core beside five busy loops. Single tests were then looped.

| Test | Failed | Cause |
|---|---|---|
| `ctrl_c_closes_the_stream_and_is_no_loss` | 80 of 80, starved | It rewinds, so a desk that starts 250 ms late is rightly told `Behind` first. The test took that for the next event. |
| `with_sources_named_the_switch_sends_…` | 2 of 3, starved | It counted such notices among its 150 events. |
| `ls_shows_publishers_and_topics_…` | 3 of 3, starved | It took the first event for `new_epoch`. |
| `a_subscriber_that_its_switch_has_forgotten_joins_again` | 19 of 48, starved | It waited for `Silent`, and the desk had joined again before that was due. |
| `the_bus_crosses_a_router_only_with_a_ttl_above_one_…` | 8 of 40, with no load | [The bus was late](one-lost-slow-beat.md), and the test took any notice for a fault. |
| `overflow_is_told_from_network_loss_…` | 3 of 3, starved | The bus: its desks never finished catching up. |
| `top_tells_a_congested_desk_…` | 2 of 3, starved | The same. |

**Fix.** The first five pass over notices that come and go, or ask the switch: see [the changed tests](../changed-tests.md). No limit, timing, workload or seed changed. They then failed in none of 252 runs.
The last two are unchanged. They showed two faults of the bus, [at the desk](desk-that-polls-by-frames.md) and [at the publisher](publisher-that-runs-in-fits.md), which now have tests on the fake clock.
