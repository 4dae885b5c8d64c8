# A history could not be read over paths that live messages could use

Status: fixed

**Found by:** outside tests of networks, and a replay of other systems' bug reports.

**How it showed.** Behind a tunnel that sent no ICMP, nothing came. On two LANs a desk kept to the one with a small MTU or heavy loss. Beside 33 slow desks, one that was 20 ms away read 0.4 MB a second, and never caught up.

**Cause.** TCP used the interface's segment size, the other LAN was tried only if connecting failed, and all readers shared one fixed window.

**Fix.** Packets have at most 1,280 bytes, a desk measures its connection and changes LAN, and the window follows the rate and the round trip. See [the decision](../one-queue-for-readers.md).

**Test.** `a_history_comes_over_a_path_that_drops_large_packets`, `a_desk_leaves_a_lan_that_fails_once_it_has_connected`, `a_desk_settles_on_the_better_lan` and `the_window_fills_a_long_path_and_not_the_queue_of_a_narrow_one`.

**Cost.** About 18% more packets for the same history.
