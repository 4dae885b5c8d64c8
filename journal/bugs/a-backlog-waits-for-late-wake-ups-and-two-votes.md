# A publisher keeps a backlog unsent, for late wake-ups or for two desks' votes

Status: fixed, but for long stops beside narrow ports

**Found by:** an outside test of recovery, on real processes.

**How it showed.** There were three bugs in the pacer.

1. After a stop of 2.5 s, a publisher that waited 4 ms for its core twenty times a second kept desks over a second late.
2. So did the votes of two desks. A crash 2.5 s after the stop then cost every desk over 6,000 messages that had never been sent.
3. At the cheapest price, a burst of 2 MB on such a core took seconds, where 250 ms is promised.

**Cause.** Any wait of over 2 ms was a *fit*. Fits turn the rise of a backlog's speed off, and at the cheapest price make all that waits count as one long stop.
Any two hosts that lacked room held the speed at 1.4 times the feed.

**Fix.**

- Waits are no fits while the usual speed makes up for them, which is while the publisher runs for over 1/1.4 of the time. A short stop does not begin the rise after a long one again.
- Hosts that lack room hold a backlog back only if they outnumber those that are content, or if they could not fetch it. That is judged by what waits, and the largest debt that any desk has named, against a quarter of a window.

**Tests.** `late_wake_ups_do_not_keep_a_backlog_unsent_…`, `two_narrow_ports_do_not_keep_a_backlog_from_other_desks_…` and `short_waits_for_a_core_do_not_stretch_…`.
`wide_desks_are_soon_current_after_a_pause_…` was expected to fail, and passes. The four real scripts pass.

| Simulated, 8 or 12 draws | Before | After |
|---|---|---|
| `savable/late-wake-ups`: lost | 66,738 | 0 |
| A stop of 2 s beside two narrow ports: wide desks are current after | 4.6 s | 1.2 s |
| The same: the narrow desks' freeze, once the backlog has had its time | 0.2 s | 0.8 s |

**Cost.** The narrow minority is sent a burst that it must then fetch.

**Wrong guesses.**

| Trial | Result, on other draws of unchanged tests |
|---|---|
| Ignore short waits even while hosts complain of a backlog | `…fits_does_not_overflow_a_minoritys_link` held in 0 of 16, against 14. Those desks pay their debts in the tenth of the time that the publisher loses |
| Let the speed rise during real fits too | `fits_for_most_of_a_window_behind_a_short_queue_…` held in 0 of 16, against 13 |
| Ignore a minority's complaints while it has no debt, however long the backlog | `the_backlog_of_one_pause_does_not_overflow_a_minoritys_link` held in 0 of 12, against 12 |

**Open.** Beside two narrow ports, a longer backlog still goes at 1.4 times the feed until a quarter of a window is left. The speed does not rise while a publisher runs for under 0.7 of the time.
