# `Stale` overtakes `Removed` and `Synced`, so an old value is drawn as live

Status: fixed

**How it showed.** A publisher restarted and declared a topic again while a watcher paused. It was told `Stale, Delete, Removed, Synced, InStep, Put`. `Removed` wiped the flag, so a signal that was
400 ms old looked live. The audit saw the milder form: `Synced` between a new stream's `Stale` and its first `InStep`.

**Cause.** `Watcher::work` read more events although its review had just queued updates. A stream that began then had its `Stale` put in front of them. The fake-clock scenes made their calls in another order.

**Fix.** `work` returns as soon as the review has made updates. The scenes now make their calls as `Watcher` does.

**Test.** `stale_does_not_overtake_the_removal_of_an_earlier_stream_of_its_name`, `synced_does_not_come_between_a_new_streams_stale_and_its_first_in_step`.

**Attacked by someone else:** 100 `storms` worlds with faults about four times as often, and up to 150 ms of jitter. Nothing old was called live.
