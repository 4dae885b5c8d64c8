# `watch` and `ls` gave 0 with something left out

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes. The two cases of `top` were found by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In an upgrade, the successor set a signal to clear and back. `watch` printed neither change, and gave 0 | It looked for gaps only within an epoch, and a new life begins with a snapshot | Once a watch has had its first state, a new life or topic is a gap unless its first state has as many keys as changes | `watch_gives_3_if_a_new_publishers_first_state_hides_a_change` |
| `ls` left out a publisher whose firewall let only its beacons out, and gave 0. `top` said nothing of it | Only `doctor` asked which hosts were filtered | Both ask. `ls` waits up to 0.4 s to judge a new beacon | `ls_and_top_name_a_host_whose_beacons_come_and_whose_groups_do_not` |
| `top` said nothing of publishers under another key | Only `ls` and `doctor` read those counters | It has a finding while they grow | `top_says_that_it_leaves_out_publishers_under_another_key` |

Each test failed without its fix. `record` has neither mistake: its subscriber writes the changes that its watcher sums, and finds a publisher by its beacons.

**Options rejected.** To give 3 at every new epoch: a clean upgrade would always fail. To have the publisher say how many changes it had made when it was complete: that needs a number for each topic on the wire.

**Cost.** `watch` keeps the names of all keys a second time. It gives 3 for a new life that overwrote a key while loading, since it never printed the first value.
A feed's numbers are its source's, so a feed that begins while `watch` runs nearly always gives 3.
