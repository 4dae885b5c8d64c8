# With a desk on its own host, a publisher whose interface is down closes well

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `pub` gave 0 though no far desk had its last lines, and `PublisherCannotSend` could not fire.

**Cause.** Datagrams for the local desk went by the loopback interface, and counted as sent.

**Fix.** While the kernel refuses multicast, those for the host's own address do not count.

**Test.** `pub_fails_if_only_a_desk_on_its_own_host_still_hears_it`.

**Cost.** None.

**Attacked by someone else:** on real processes at 8ee4236, with a local desk on multicast, and with `peers` of 127.0.0.1, `localhost` and the host's own address. `pub` gave 1 each time.
