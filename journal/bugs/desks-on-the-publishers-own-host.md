# The cures for a publisher's link forgot the desks on its own host

Status: fixed

**Found by** an outside test of [those](close-misjudges-what-left.md) [cures](links-that-give-no-reports.md) (real, 3 runs of 3 each). Each row was new with them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the cable out, a burst of 400 kB froze a desk on the publisher's host | The burst passed for the start of a file | With such a desk, only 2 MiB or a full link hold messages back | `a_link_that_is_down_keeps_no_burst_from_a_desk_on_the_same_host` |
| A slow container on a bridge's only port made such a desk 9 s late | The port passed for the host's own link | With such a desk, a veth or tap is not waited for | `pub_does_not_keep_a_desk_of_its_own_host_waiting_for_its_bridges_only_guest` |
| `pub` on two LANs gave 1 for a pulled cable that cost nothing | Such a desk seemed to depend on that LAN | It depends on neither | `a_desk_on_the_publishers_own_host_depends_on_no_lan` |
| `pub` gave 1 after a firewall had refused only another publisher, or `top` | Any peer that had been refused for a window counted | Only one that is sent messages by unicast counts, then or just afterwards | `a_peer_that_was_long_refused_only_answers_fails_a_close_only_if_it_then_fetches` |

**Cost.** `Transport` has one more method, `note_local_desk`. Beside a local desk, a file that is read slowly during a cut is still dropped at the link and must be fetched.
A desk that was never answered, and that finds nothing left to fetch when the firewall is mended, does not fail the close.
