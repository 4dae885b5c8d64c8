# A copy of a running machine repeated nonces, unless its kernel reseeded

Status: fixed

**How it showed.** By reading, and then with the kernel's random numbers held fixed: two copies of one sealer used the same nonce for each counter.

**Cause.** Only 48 random bits told them apart, and a kernel before Linux 5.18, or one whose hypervisor does not tell it, gives both copies the same.

**Fix.** The time in nanoseconds is mixed into those bits. The copies must now also seal the same counter at the same reading of their clocks.
That is unlikely and not impossible, and software has nothing else by which exact copies differ.

**Test.** `so_does_one_whose_kernel_has_not_reseeded`, in `lineside-seal`.

**Cost.** One reading of the clock for each datagram.

**Attacked by someone else:** four copies with the same random numbers sealed 300,000 datagrams each, side by side on one clock. No nonce came twice.
