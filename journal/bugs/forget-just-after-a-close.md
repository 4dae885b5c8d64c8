# `forget` does nothing for a publisher that has only just closed

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** A watcher that answered `Unsynced` with `forget` kept the keys, and was never complete again, in 14 tries of 24.

**Cause.** Only a silent life could be forgotten. One whose close had been heard, and whose last messages had not all come, was not yet silent, and the wish was dropped.

**Fix.** A life that has closed can be forgotten too.

**Test.** `a_publisher_can_be_forgotten_as_soon_as_its_close_is_heard`.

**Attacked by someone else:** real watchers answered `Unsynced` with `forget`, after 12 closes and through 3 quick restarts. It held, and each successor's keys came.
