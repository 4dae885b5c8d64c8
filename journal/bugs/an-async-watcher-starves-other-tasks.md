# `async for` over a Python watcher starves the loop's other tasks

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** While 50,000 keys arrived, a task that called `alive` every 50 ms did not run for 3 s.

**Cause.** The iterator gave way only between batches. A subscriber's have at most 256 events, but a watcher's can hold a whole state.

**Fix.** It gives way after 256 items, whatever their batch.

**Test.** `test_other_tasks_run_while_a_coroutine_reads_a_large_state`.
