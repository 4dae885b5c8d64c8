# On real processes, a desk on a wide link can catch up far too slowly

Status: open

**Found by:** [the audit](../audit-runs.md#with-8-cores-to-itself), with seed 9291083 at 89f028d.

**How it shows.** In `medley`, a rack and a feed came back from cuts of 11 s. For the next 5 s two desks elsewhere got about 450 messages a second of a healthy feed's 6,200.
One had just started, with a rewind of 2 s and no fault. It fell a window behind, and lost messages, with notices. A third of that run was spent waiting for cores.

In `unicast`, with 2% so spent, a new desk with only `peers` took 1.3 s to fetch its first 200 ms of one feed.

**Cause.** Not traced. We guess that answers which wait for a core pass for a queue on a narrow path.

**Tried.** 200 simulated draws of the second case, of which the slowest took 0.31 s.

**Test.** None but those scenes.
