# Publishers abort under a limit on memory, where `publish` should fail

Status: fixed

**Who found it.** An outside test of the limits, at 6b633558, and a test in CI that failed on most runs on some machines.

**How it showed.** Under `ulimit -d`, the process aborted and took its windows and state with it:

| Case | What was not counted |
|---|---|
| One publisher of large messages | The lanes' copies of a backlog, made after `publish` had refused |
| Eight publishers in one process | Each counted on a quarter of the same spare memory |
| State that grows behind a steady window | State. Memory was read only when the window grew |
| Four calls of `get` at half the limit | Snapshots. Before the abort they also made puts fail, so a desk could stop a feed |

**Cause.** The check was one publisher's, looked only at its window, and ran on its background thread, after the messages had been accepted.

**Fix.** One allowance for the process (`headroom.rs`), drawn on as each message is accepted, for all the copies that it can come to. The limits are read again whenever the claims have grown by a quarter of the margin.
State claims room for one snapshot of itself, so whatever was accepted can be served. Further snapshots take half of what is left at most, and idle ones are withdrawn first.
The lanes' copies are a sixteenth of the limit at most. A table of keys grows by an eighth, since doubling a large one could pass the margin in one allocation. A cgroup's limit is held against all its processes.

**Tests.** `crates/lineside/tests/publisher_memory.rs`, on real sockets under a real limit; the unit tests of `headroom.rs`; `snapshots_keep_within_the_spare_memory_and_every_desk_still_gets_one`.

**Cost.** Under a limit, state can fill about half of the memory, where it could fill seven eighths and then abort at the first `get`. In one real run under 160 MiB, with a window of 10 s, puts failed at 39,469 keys of 1 kB.
Eight publishers under 1 GiB were refused at 435 MB, with their backlogs unsent. Each `publish` does one more subtraction.

**Options not taken.** Asking the allocator what it has free (`mallinfo2`) needs glibc 2.33, and says nothing of which thread may use it. A lock around the allowance could be left held by a fork.
Trusting only the kernel's figure would refuse for good after one burst, since `VmData` does not fall when a thread's heap is freed. So publishers may have again what they have had, until half of the margin is gone.

**Not shown.** No cgroup was made: that reading has only a unit test.
