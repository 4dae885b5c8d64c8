# What is left to do

In order. [The known issues](../README.md#known-issues) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-sim/compare-draws` runs a test on other draws for two builds.
One pass of the real-process tests [proves little](unsteady-tests.md).

1. **Wrong answers:** the first table of the known issues. Members come first, and nobody has checked [the argument](proving-lives.md) that some of their cases are undecidable. The rows with no test need one.
   Some fixes [narrowed a promise](changed-tests-after-a3cc20fb.md), and need a form that does not.
2. **The pacer** holds a strained publisher below its feed when its wake-ups are late. a8f073fb is the last of three cures that failed.
3. **Size and overload.** The collapse of a desk with a stock buffer, the neighbour table, stalled applications and routed starts have had no attempt. The losses on 240 machines are not reproduced.
   No simulated run at full size and rate has been as long as a window.
4. **Recovery:** the third and fourth tables. 9db83fd2 and 2f667dc5 have [mends for `peak`'s freezes](quick-lanes.md) that are still to be judged.
5. **The judges.** [The last outside run](outside-runs.md#wire-format-8) left many scenes failing, and the `dealt-*` need more than six cores. `make soak`, `make test-networks`, `outside/probe` and the fuzzers have not run on wire format 8.
   Four of [the eight arguments](what-a-desk-cannot-know.md) are no proofs. Over half of the promises were not tested in [the last check](promise-check-a3cc20fb.md).
6. **Figures.** docs/performance.md has not been measured on wire format 8, but for the control centre scaled down.
