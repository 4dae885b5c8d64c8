# A publisher holds its first messages for up to 3 s

Status: open

**Found by:** runs of 540 real desks on one machine.

**How it showed.** Every desk froze for 1 to 2.6 s as the load began.

**Cause.** A low-rate feed waits for a crowd to join its lanes, for 30 times the longest that any request has waited for the publisher.

**Fix.** None ships. [The wait was deleted, and put back](../first-messages.md), since 1,080 desks then lost messages.

**Test.** None is expected to fail. daeeaff9 has one that fails with the wait.

**Cost.** None.
