# After a cut, a key is live though another publisher has changed it

Status: fixed

**Found by** the random histories of `scenes/shared_histories.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| One publisher changed a key during a desk's cut, and died before the desk had fetched that. The other's older value was live | The desk forgot that it was owed changes once their publisher was silent | It keeps the time up to which it lacks them. A key that both have is disputed until it is put again |
| A standby began during a cut. The hung publisher's value was live for up to 275 ms afterwards | Nothing said yet that the topic was shared | After a spell in which no publisher of state was heard, a stream whose publisher no watch names stays stale for 120 ms, and while a newcomer names its topics |

**Cost.** Such a watch turns fresh 120 ms later after a cut, or up to a second later beside a newcomer that does not answer. A standby whose first two heartbeats are lost is still missed until its next.

**Tests.** `a_value_is_not_live_beside_a_publisher_that_died_…` and `a_hung_publishers_value_is_never_live_after_a_cut_…`.
