# In Java, each call from another thread waits for a quiet poller

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** Beside `run()` on a quiet topic, 300 calls of `subscribe` or `freshness` took about 3 s.

**Cause.** The poller holds a fair lock for each native wait of 20 ms, and so got a whole turn between calls.

**Fix.** For 20 ms after another thread has had to wait, the poller's waits are 1 ms (`Handle.java`).

**Test.** `anotherThreadMayAskOftenBesideAQuietPoller`.

**Cost.** The poller wakes more often meanwhile. The first call of a row still waits for up to 20 ms.

**Attacked by someone else:** not yet
