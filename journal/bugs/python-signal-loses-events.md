# In Python, an exception from a signal's handler loses messages, with no notice

Status: fixed

**How it showed.** With an alarm that raised only inside the package, `poll` lost 950 messages of 100,000, and `next` lost 38.

**Cause.** CPython runs handlers after each call, and events were taken from their queue by a call, before being returned.

**Fix.** `take_first` and `take_all` make no call. `LiveMap.changes` uses them too.

**Test.** `test_an_interrupted_poll_loses_nothing`.

**Attacked by someone else:** On real processes, with 23,753 exceptions raised inside the package, `poll` and a loop each got 75,847 messages with no gap (one run).
