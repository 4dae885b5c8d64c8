# With `peers`, `sub` and `record` end well without the first messages of a new publisher

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Stopped 20 to 300 ms after a publisher had begun, they lacked its message 6 times of 10, and gave 0.

**Cause.** Only a new subscriber counted publishers that it had yet to find as a lag.

**Fix.** When asked to stop they knock three more times at each address, and wait for that.

**Test.** `sub_with_peers_looks_for_new_publishers_before_it_ends_well`.

**Cost.** With `peers` they take 1.2 s to stop. With hundreds that are down they may give 3 needlessly.

**Attacked by someone else:** on real processes at 8ee4236. It held in 45 stops on a near path, and gave no false alarm with 200 dead peers, though that stop took 1.9 s of the 2 s allowed. At a round trip of 80 ms `sub` still lacked the message and gave 0 in 4 stops of 5, and at 160 ms in 5 of 5. The recorder's watcher does not look again, so 4 recordings of 6 had a new publisher's change and not its state, and gave 0.

**Mended since.** A recorder's watcher knocks too (`record_with_peers_does_not_end_well_without_the_state_of_a_new_publisher`), and answers are waited for as long as at the start.
