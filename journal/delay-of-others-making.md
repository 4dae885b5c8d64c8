# Catching up through delay that is not the desk's own

**The problem.** On thirty machines catch-up took 12 to 17 s, where par is 1 s. The guess was slow start, which needs a mean wait under 0.4 ms.
That was wrong, in simulation at least: with 2 ms of jitter there is no slow start, and a cut of 5 s takes 1.7 s to mend in place of 0.4. The harm is done by cuts. Each takes the gain to nothing, so a few a second hold the speed under half the feed.

## The options

Simulated: four desks, 8,000 messages a second, 1% loss, idle links and default settings. Two desks are cut off for 5 s. *Jitter* is up to 20 ms, in order. *Stalls* add 12 ms for 60 ms in every 190.

| Seeds 1 to 4 | Jitter: lost | Stalls: lost | Stalls: current after |
|---|---|---|---|
| Neither | 113,795 | 131,031 | 10 s |
| Undo a cut whose queue went faster than the cut explains | 108,896 | 0 | 3.4 to 3.7 s |
| Let the delay stand that the path had before anything was fetched | 0 | 72,458 | 10 s |
| Both | 0 | 0 | 6.3 to 7.7 s |
| Both, but only for a queue of under 250 ms, and a steady delay with under 5% loss (seeds 301 to 308) | 0 | 0 | 3.2 to 3.8 s |

Without those limits two tests failed. A full short queue passed for jitter. And the speed stayed just over the first speed, so a wide swing was never learnt. Undoing the ban on slow start as well gained nothing.
The limits have a cost: in [the world with outages](bugs/jitter-passes-for-a-queue.md) the longest freeze was 1.1 s without them (8 runs), and is 5.0 s with them (16 other runs). f6e956b was not run on these worlds.

Two more changes were run with the fourth row's, on real processes, once each:

| Change | Scene | Healthy p99.9 |
|---|---|---|
| Desks without multicast get copies with no trial in a publisher's first second | `over-budget` | 857 ms, then 144 |
| The first answer ends a ration, if heartbeats had said that nobody's fetch came | `pub-faults`, which is late in one run of three, so this proves little | 736 ms, then 32 |

All four were finished too late for the whole suite to run on them, and are not in the product.

## Traced, and not mended

- **`dealt-narrow-5`.** Desks outside the rack take the shadows to twice the feed. Those behind its uplink, which has 1.3 times the room, fall to 0.02 and leave the shadows, and still lose over half their packets.
  The scene's uplink is a multicast router port, so it carries groups that nobody behind it has joined. [Serving the quickest crowd first](who-gets-the-shadows.md) assumes that leaving spares a link.
- **`dealt-crowd`.** The shadows stayed at 0.5, the most that a crowd's small debts may ask, while a desk with a large debt asked for 2. It lost 1,993 even with the changes above, on starved cores.
- **`tight-small-holds`.** The link has room for about 0.7 of the feed, and a full hold needs over 1. The scene sizes its link by what each build sends: 35 Mbit/s, against f6e956b's 58. So the two did not have the same link.
- **`churn-faults`.** A desk was cut to 0.2 for a queue of 11 ms, as others rode shadows at 6.8, and took 0.7 s to regain 1. Neither it nor `past-the-window` lost anything needlessly in one traced run.
