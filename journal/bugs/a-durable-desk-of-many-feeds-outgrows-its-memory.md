# A durable desk of many publishers outgrows its memory

Status: fixed

**Found by:** an outside test under `ulimit -d`, on real processes.

**How it showed.** A desk with 250 MB aborted while it resumed from twelve publishers.

**Cause.** It held back 32 MiB of live events for each publisher, outside the process's allowance.

**Fix.** All publishers share 64 MiB, or half of the subscriber's `held_bytes` if that is less. The largest queue is dropped, and read from its history.

**Test.** The simulation's worlds with small queues cross the bound. The limit itself was checked only on real processes.

**Cost.** A slow desk may read more from histories.
