# A host that has no publisher any more was knocked at eight times a second, for good

Status: fixed

**How it showed.** From the code, and then on the fake clock: each desk that had been on a host's copies went on searching it at full speed, however long ago its last publisher had gone.

**Cause.** Only that host's multicast ended the search.

**Fix.** After ten minutes with no publisher, a host is searched an eighth as often, which is about what a spare in `sources` gets. It is searched at full speed again whenever a publisher names it.
The search cannot end: if the host's own multicast is broken, nobody would name a publisher that came back there, and the desk would miss it untold.

**Test.** `a_host_that_has_long_had_no_publisher_gets_one_knock_a_second_and_still_at_every_port`, in `peers.rs`.

**Cost.** A publisher that comes back there so late, and that nobody names, is found in 2 s at a port that has been used, 4 s at the next, and up to a minute at any other.
