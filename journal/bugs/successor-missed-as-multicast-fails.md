# A desk without multicast could still miss the successor of a publisher that closed

Status: fixed

**How it showed.** On the fake clock, a desk with no `peers` was told `Closed`, and got none of the next life's messages and no loss notice while its multicast was missing. There were two ways:

- Its multicast failed after the close, or just before it, and the successor took another port of the same host.
- It was on copies, and the successor started on a host that it did not know, while the closed life still lingered.

**Cause.** Only an open publisher could show that multicast was missing, or name another host. And no publisher named the host of its own successor.

**Fix.** A closed life is knocked at like any other for as long as it lingers, so it shows that multicast has failed. One on another host is found since publishers vouch for each other's lives.
A desk that has no publisher left, and hears no heartbeat, searches every host that it has known.

**Tests.** The four after `a_desk_on_copies_finds_the_successor_of_its_only_publisher_that_has_closed`, in `scenarios/unicast.rs`.

**Cost.** A desk that hears nobody sends each host four more knocks a second. One that lacks a closed life's multicast is `Behind` of `>` while that lingers.
A successor on a new host, after the closed life has gone, is named by no datagram: the desk is then `Deaf`.

**Attacked by someone else:** real processes. Each of the two cases holds, but not both at once: if multicast fails after `Closed` and the successor starts on another host while that life lingers, it was never found (4 of 4). That is [mended too](successor-on-another-host-is-never-found.md).
