# Where the time goes at full size

## The question

With all 1,080 subscribers on real processes and 1% loss, what is the highest rate at which every desk stays current, and where does a message's time go at that rate?
One machine cannot say. Its 32 cores lose messages with 1,080 subscribers at a thousandth of the rate, because the processes wait for a CPU.

A rehearsal on 30 machines comes first, with a tenth of the desks. It finds the highest rate that a relay and a desks' machine carry, so that the large cluster is held for two or three runs only.
