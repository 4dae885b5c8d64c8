# The audit never met a lingering publisher, and excused too much

Status: fixed

**How it showed.** It set `close_linger` to 500 ms, so no scene had a closed life beside its successor. On records that were spoiled on purpose, it accepted an open notice after a window of mere loss or slowness,
a freeze 2 s after a blink, an expiry with 1.5 s to fetch in, any loss at a desk with one hopeless backlog, any delay on a link of 1.3x, and a life of 400 ms that was never told of.

**Cause.** Each excuse was wider than the promise's limit.

**Fix.** Feeds linger by default, and each excuse was narrowed. [The reviews](../audit-reviews.md#the-judges-excuses) list them.

**Tests.** `every_tampering_breaks_its_rule`, `a_bottleneck_has_limits_of_its_own`, `a_map_is_held_against_its_publishers`, `open_notices_may_come_after_a_window_unheard_and_settle_nothing`.

**Cost.** Each run is 10 s longer.
