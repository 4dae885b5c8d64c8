# A replay of many publishers freezes for a window at one restart

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With 40 feeds, every one stopped for 10 s, and desks were told that all was current.

**Cause.** All actors share one host's 16 `unicast_ports`. A new one waited for a closing one's port, on the replay's only thread.

**Fix.** Once those are taken, an actor takes any port, unless the operator has chosen them.

**Test.** `a_restart_among_many_publishers_does_not_freeze_a_replay`.
