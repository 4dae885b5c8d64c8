# With a short window or a very large state, no snapshot is ever offered

Status: fixed

**How it showed.** With a window of 200 ms, a desk whose uplink had been cut for 300 ms was not in step a minute and 577 snapshots later. A state that took longer than a window to write, 1.6 GB by default, was never offered to anyone.

**Cause.** A snapshot lived for a window from its start. The request that has one written is not answered, and the offer was over before the next came, or before the writing ended.

**Fix.** Its life begins when it is finished, and is at least 2 s. The bound on snapshots' memory now keeps new ones from beginning, and no longer stops one half written.

**Test.** `with_a_short_window_a_desk_whose_first_requests_were_lost_still_gets_a_snapshot`, `a_state_that_takes_longer_than_a_window_to_write_is_still_offered`.

**Cost.** Snapshots are kept for longer, within the same bound.

**Attacked by someone else:** 40 worlds with windows of 100 to 600 ms, a full state, loss, mute desks and a stream of newcomers. Snapshots were always offered, but [were fetched at a crawl where delay swings](snapshot-crawls-where-delay-swings.md).
