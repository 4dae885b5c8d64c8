# With `peers`, `sub` and `record` end well without the first messages of a new publisher

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Stopped 20 to 300 ms after a publisher had begun, they lacked its message 6 times of 10, and gave 0.

**Cause.** Only a new subscriber counted publishers that it had yet to find as a lag.

**Fix.** When asked to stop they knock three more times at each address, and wait for that.

**Test.** `sub_with_peers_looks_for_new_publishers_before_it_ends_well`.

**Cost.** With `peers` they take 0.1 s longer to stop, or more with dozens of them.
