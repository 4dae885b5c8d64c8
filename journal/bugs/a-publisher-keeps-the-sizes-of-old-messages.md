# A publisher's memory grows for as long as it publishes

Status: fixed

**Found by** going through the publisher's tables for their caps.

**How it showed.** On the fake clock, a publisher of 1.5 MB a second held 300 kB more after ten minutes than after two. By arithmetic, one of the forty at the peak would gain 380 MB a day. `window_bytes` did not count it.

**Cause.** Each stream marks its size at every 64 KiB, so that a hole can be measured without reading it. The marks of freed messages were dropped only by a skip.

**Fix.** They are dropped with their messages, and those of snapshots when the next is begun.

**Cost.** None.

**Test.** `a_publisher_and_a_desk_under_a_steady_load_hold_no_more_after_five_minutes_than_after_one`. It asks the allocator, with loss, retirements, renewed subscriptions and killed desks, so it should show other leaks too.
