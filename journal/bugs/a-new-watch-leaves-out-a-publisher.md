# A new watch is complete without a publisher that it could know of

Status: fixed

**Found by** outside tests of the tools.

**How it showed.** `get 'signal.>'` printed one of two publishers' keys and gave 0, in two cases. In the first, its host lost 40% of what came in, and one publisher's multicast for 0.6 s. In the second, one publisher had closed for an upgrade and still lingered.

**Cause.** A desk that had listened for 160 ms took those that it had heard for all. The others name an unheard publisher in their heartbeats, but only one in each, and those can be lost too.
A life that closed before the first subscription was passed over, since it owed no message.

**Fix.** A heartbeat counts the other publishers of state that its sender hears. For its first second, a desk that hears fewer calls no watch complete. One that hears nobody waits as long as it takes to call a publisher silent. After that the missing one has been named, which keeps the watch from being fresh.
A closed life that lingers gets its turn at a watcher, so its topics wait for its successor as they do at a running watch. A watch that begins after that turn has ended looks the topics up.

**Cost.** Two bytes in each heartbeat on a bus with state. On an empty bus a watch is complete after 0.4 s, where that was 0.16 s. A watch that begins while a publisher of its topics lingers is incomplete until that is back or forgotten.

**Weighed.** To wait until one publisher has named all the others needs no field, but takes 2 s among forty. A digest of the set says nothing when two views differ, as they do at each start.
A count can be met by a publisher that the witness does not hear, so a desk that misses one and hears such another is as before.

**It came back,** in one call of 87. The count held a watch for one second only, and on a lossy link the missing publisher may not have been named by then: 2 of 16,000 simulated starts. For its first ten seconds a desk that hears too few is therefore not fresh either.
In 2 more the witness had itself missed six heartbeats, and counted none. It counts a publisher until it gives that up, so a watch that begins just after a crash waits about a second.

**Tests.** Those of `scenes/new_watches.rs` in lineside-state.
