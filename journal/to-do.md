# What is left to do

In order. [The known issues](../docs/known-issues.md) have each open bug and its test.

Any change to which packets go when gives the simulator's tests new draws. `lab/lineside-seeds/compare-draws` runs a test on other draws for two builds.
One pass of the real-process tests [proves little](unsteady-tests.md).

1. **Wrong answers:** the first table of the known issues. Members come first: the worlds that still fail are not traced, and some of [the searches' allowances](changed-tests-after-9a082615.md) are too wide. That page also lists the promises that fixes have narrowed.
2. **Publishers that flood one slow queue together** [lose a few messages](bugs/a-shared-queue-reports-success-and-drops.md).
3. **Recovery:** the third and fourth tables. [Catch-up crawls after heavy loss](bugs/catch-up-crawls-after-heavy-loss.md), for three known causes, which is most of what `swarm --retiring` finds (15 worlds of 71,233).
   9db83fd2 and 2f667dc5 have [mends for `peak`'s freezes](quick-lanes.md) that are still to be judged.
4. **Size and overload.** The losses on 240 machines [have been measured](where-the-time-goes.md), but not reproduced on one machine. Nor have those of ten stalled applications. No simulated run at full size and rate has been as long as a window. Three ratios of the benchmark `queue` are 2 to 10, where 1.5 is wanted.
5. **The judges.** [The last outside run](outside-runs.md#wire-format-9) left many scenes failing, and the `dealt-*` need more than six cores. [`make soak` and `make test-networks` fail](long-checks.md), and need idle cores.
   [The last check of the promises](promise-check-9a082615.md) left 21 untested, and eight leads. Two of [the eight arguments](what-a-desk-cannot-know.md) are no proofs, and two rest on a choice of design.
6. **Figures.** Of docs/performance.md, the comparison with Aeron and the runs at full size are from older wire formats.
