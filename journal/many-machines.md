# The new recovery on many machines

## The question

With desks on separate kernels and under a real load, does any healthy desk lose or freeze while other machines are killed, paused and cut off?
One machine cannot say. Its 32 cores carry 13 of the desks at a tenth of the rate, and all of them at no more than a thousandth.

A rehearsal comes first, with a tenth of the desks. It asks two smaller things: whether the new recovery bears paths that jitter and stall as well as f6e956b does, and how large each machine must be for a fifth of the rate.
