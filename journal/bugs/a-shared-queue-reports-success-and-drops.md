# A queue that several publishers share reports success, and drops

Status: open. The mend in 3b2a1428 was tried again and rejected

**The problem.** Three or four publishers flood 1 Mbit/s through `pfifo limit 100` (seeds 20050 and 20137 of `outside/own_links.py`). Three runs of eight once lost 1 to 4%.
Recent kernels leave a packet to whichever core is already at the queue, and report success though it may then be dropped.

**The mend.** For 250 ms after a refusal, a publisher would queue only eight packets more than it had then. Its other half backdated drops for `close`, and was left out of this trial, since desks' receipts make that guess needless.

**The trial.** Real, in turn, with 24 scenes at a time: 24 runs of each build on four cores of their own, and 16 on 24 busy ones.

| | Runs | Runs that lost 1% or more | Runs that lost anything | Most messages lost, of 4,684 or 1,875 |
|---|---|---|---|---|
| Without it | 40 | 0 | 5 | 4 |
| With it | 40 | 0 | 6 | 8 |
| 72cf84a4 | 16 | 0 | 2 | 2 |

The large losses did not show, and the small ones are as common with the mend. So it is not worth another rule in `OwnQueue`.

**Left.** The small losses are not traced. In the three runs whose desk's log was read, the desk was given a notice.
