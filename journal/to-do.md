# What is left to do

In order. [The known issues](../README.md#known-issues) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-sim/compare-draws` runs a test on other draws for two builds.

1. **Wrong answers:** the first table of the known issues. Members come first, where no member is level for a time. The rows with no test need one.
2. **Security:** the second table. Paths of two-LAN processes are not challenged.
3. **Size and overload.** The losses on 240 machines and with [1,080 desks on one](many-desks.md) are not traced. A publisher's multicast stops at 1,024 neighbours. No simulated run at full size has been as long as a window.
4. **Recovery:** the third and fourth tables. 9db83fd2, a1b740eb and 2f667dc5 have [mends for `peak`'s freezes](quick-lanes.md), which were taken out because two `strained` tests failed.
5. **The judges.** `make outside`, `make soak`, `make test-networks` and the fuzzers have not run on wire format 8. `outside/check.c` allows a notice for a replayed recording only if that is under a minute old, and the bus now gives one at any age.
   Four of [the eight arguments](what-a-desk-cannot-know.md) are no proofs.
6. **Figures.** docs/performance.md has not been measured on wire format 8.

8a05c4b4 has an untested cure for [namesakes that end out of order](bugs/forgotten-namesakes-end-out-of-order.md). It was taken out again, since no test shows the bug.
