# A thousand desks, and the full load, on many machines

## The questions

The control plane and catch-up were rebuilt after [the last runs on many machines](where-the-time-goes.md), in which 1,080 subscribers collapsed at a tenth of the rate.
One machine's 32 cores cannot carry that many at a hundredth of it, nor more than a few desks at the full rate. So two questions need many machines:

- **All the desks.** Do 1,080 subscribers lose nothing at a fifth of the rate, with 1% loss, and how current are they?
- **All the load.** Do 50 or more lose nothing at 3 million messages a second?

Each is asked again while a tenth of the desks' machines and two publishers' machines are killed, paused and cut off.

A rehearsal on 30 machines comes first, with a tenth of the desks. It also asks how much of the fabric's CPU is the lab's own doing, and how the last release compares.
