# A replay deletes the keys of a publisher that never finished loading

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A state publisher was restarted, and was still loading when the recording ended. Desks of `replay --onto` deleted all its keys and said `Synced`, and `get` gave 0.

**Cause.** An actor was complete as soon as it had nothing left to load, and a life that was never in step has nothing.

**Fix.** It is complete only if the recording shows that its original was: by a stream in step, or one removed.

**Test.** `a_replay_onto_a_bus_does_not_make_a_load_that_never_finished_complete`.
