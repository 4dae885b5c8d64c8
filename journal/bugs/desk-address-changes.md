# After its address changes, a desk misses every new publisher, and is called current

Status: fixed

**How it showed.** The desk's interface got another address, as from DHCP. It went on hearing the publishers that it knew. A new one sent 1,500 messages, and the desk got no message and no notice.

**Cause.** Its own port stayed bound to the old address, so no hello or request for repair could leave.

**Fix.** Each second it checks that the host still has its address. If not, and the interface has another, it takes a port there and seals for that one. Its table against replays is kept.

**Test.** `a_desk_whose_address_has_changed_misses_nothing`, and its twin with a key and named sources, in `sockets.rs`.

**Attacked by someone else:** A desk had no address for 2 s, then a new one, then its first again, then a promoted secondary. With each address it got the first message of a new publisher.
