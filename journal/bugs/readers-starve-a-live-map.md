# Threads that read a `LiveMap` without pause keep it from its feed

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** With eight threads calling `entries` on 50,000 keys, the map fell 20 s behind, and changes expired. It said that it was stale.

**Cause.** Its thread took one batch for each turn at the lock, however long it had waited for that.

**Fix.** It works for up to as long as it waited, if there is so much to do. The same eight threads then left it at most 0.15 s behind.

**Test.** `after_waiting_long_for_its_readers_the_thread_takes_more_than_one_batch`.

**Cost.** While the map is behind, readers have only half of the time.

**Attacked by someone else:** eight C threads read 50,000 keys without pause, at 2,000 changes a second, on two cores. The lag, sampled ten times in 20 s, was at most 0.16 s.
