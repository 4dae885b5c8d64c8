# Python's `declare_state` succeeds on a topic that keeps no state

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** After `publish` or `declare_stream` on a topic, `declare_state` on it returned as if it had worked. Watchers never had the topic, and only a later `put` failed.

**Cause.** The binding keeps topics' numbers by name, and took any that it found there for one that keeps state.

**Fix.** `declare_state` always asks the library, and raises `ValueError`.

**Test.** `test_a_topic_that_was_used_without_state_cannot_be_declared_to_keep_it`, in Python.

**Cost.** None.

**Attacked by someone else:** `declare_state` twice after `publish`, and then `put`, `delete` and `publish`, on the real binding. Only the last was accepted.
