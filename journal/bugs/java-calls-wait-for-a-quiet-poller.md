# In Java, each call from another thread waits for a quiet poller

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** Beside `run()` on a quiet topic, 300 calls of `subscribe` or `freshness` took about 3 s.

**Cause.** The poller holds a fair lock for each native wait of 20 ms, and so got a whole turn between calls.

**Fix.** For 20 ms after another thread has had to wait, the poller's waits are 1 ms (`Handle.java`).

**Test.** `anotherThreadMayAskOftenBesideAQuietPoller`.

**Cost.** The poller wakes more often meanwhile. The first call of a row still waits for up to 20 ms.

**Attacked by someone else:** On real processes, 300 calls took under 0.4 s. In two runs, four threads made over 10,000 calls in 5 s beside a running `Subscriber` and `Watcher`: no message was missed, the watch stayed complete and fresh, and no turn took over 35 ms. A poll of 500 ms still took 501, and a close and an interrupt ended the pollers within 5 ms.
