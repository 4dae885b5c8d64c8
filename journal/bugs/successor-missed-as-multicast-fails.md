# A desk without multicast can still miss the successor of a publisher that closed

Status: open

**How it shows.** On the fake clock, a desk with no `peers` is told `Closed`, and gets none of the next life's messages and no loss notice while its multicast is missing. With no other publisher, it is told `Deaf`. There are two ways:

- Its multicast fails after the close, or up to about half a second before it, and the successor takes another port of the same host.
- It is on copies, and the successor starts on a host that it does not know, while the closed life still lingers.

**Cause.** From the code: [a host is searched](successor-of-a-closed-publisher-without-multicast.md) only if an open publisher there had lacked multicast for half a second. And a name is followed only while some open publisher lacks it. No fix has been tried.

**Tests.** `so_does_one_whose_multicast_fails_between_the_two_lives` and `so_does_one_on_copies_when_the_successor_is_on_another_host`, in `scenarios/unicast.rs`, are expected to fail.
