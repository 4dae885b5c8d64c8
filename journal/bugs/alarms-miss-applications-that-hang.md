# Alarms missed processes that ran and were of no use, and paged for a spare

Status: fixed

Found by two outside tests of the operator's tools, on real processes with `promtool`.

| How it showed | Cause | Fix |
|---|---|---|
| A member whose application hung raised no alert, and `ls`, `top` and `stat` called it live | The library's thread wrote the counters, and no gauge showed the pledge | The gauge `lapsed`, the state `STALE`, and `PublisherStale` |
| A successor that never called `mark_complete` left desks out of date for good, in silence | No gauge at either end | `loading`, `incomplete_watches`, `PublisherStillLoading` and `DeskIncomplete` |
| Twins raised no alert | `has_twin` was no counter, and never went back | `twin`, while the other is heard, and `PublisherHasATwin` |
| A `LiveMap` whose application hung raised no `DeskStalled` | The map's own thread polls | `unread_ms`: how long news has waited with no call, once `changes` has ever been called |
| A spare member's death paged for every watcher | A watcher's `loss_notices` are its inner subscriber's, with plain topics and each member's copies | `state_losses` counts those that left a shown stream out of date, and the alert uses it for watchers |
| `watch` gave 0 after a crash that may have lost changes | `OutOfDate` does not tell a crash from a close | It gives 3 if `state_losses` is above 0 |
| `publish` refused for a memory limit was counted nowhere | The refusal comes before the protocol, which has the counters | `memory_full`, in `REFUSED` and `PublisherRefusingMessages` |
| A firewall that refused only the bus's groups raised no `PublisherCannotSend` | Beacons still counted as sent | It fires when over four fifths are refused |

**Option rejected:** to take harmless notices out of `loss_notices`. They are counted before a watcher sees them, and a counter that falls looks like a restart.

**Tests.** In `crates/lineside-cli/tests/operators`, the last four of `stat.rs`, and `ls_does_not_call_a_publisher_live_whose_application_hangs_or_never_finishes_loading`.
Also `a_message_that_is_refused_for_want_of_memory_is_counted`, and the last case of `contrib/prometheus/alerts-test.yml`.

**Cost.** One relaxed store in each call of a `LiveMap`. A program that calls `changes` less often than every 5 s, and nothing else, now raises `DeskStalled`.
`top` still calls such a desk `ok`, since desks do not report it to publishers.
