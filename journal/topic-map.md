> Partly superseded: trunks have gone, and [each stream is on one lane](../docs/protocol/lanes.md#routes).

# Trunks and branches

**The problem.** Switches track 1,024 groups and there are 2,000 topics. At the `baseline` tag a fixed hash sent each desk
nearly twice what it wanted, in small packets on hundreds of lanes, and at full size the desks could not keep up even
without loss. Parity makes it worse: a quiet lane pays double, for unwanted messages too.

## Options

Simulated on `workloads/peak-slice.toml` (seed 11, 4 s) at 2aa5ae7, all with the same parity. The rivals were removed in
0ab2ac5. The slice's hottest topics are a larger part of it than the full peak's are, which probably makes the hash look worse.

| Map | `LINESIDE_TRIAL` | Worst p99.9 | p50 | Wire, desks | Wire, publishers | Desk's cores, times five |
|---|---|---|---|---|---|---|
| Fixed hash | `hash=1` | 1.39 ms | 0.49 ms | 5.05 | 1.94 | 1.57 |
| By rate: busy topics alone, quiet ones together | `trunks=0` | 1.34 | 0.45 | 2.34 | 1.86 | 0.68 |
| **By rate, and by audience on a second lane** | | 1.37 | 0.21 | 2.03 | 2.75 | 0.44 |

No single map suits both kinds of listener. A desk in a publisher's own region wants three quarters of its topics, and
would like one dense lane. A desk next door wants an eighth, and would like each topic alone. So the publisher sends both:
a *trunk* for each family of streams with much the same audience, and *branches* cut by rate. Each desk takes whichever
costs it less. Forty publishers pay half as much again so that a thousand desks pay a third less CPU.

A stream goes on both its lanes only if both have listeners, so where everyone wants everything there is one packed lane and no copy.

## Sharing the groups with nobody in charge

The first version drew lots for each group (weighted rendezvous hashing, replaced in 726bb6c), so that a newcomer moves as
little as possible. But shares then vary by about a fifth, and a publisher with too few groups costs its listeners more than
one with too many saves. Now publishers stand in the order of their names' hashes and take exact runs. A newcomer shifts
everyone a little, which is rare and harmless, and the code is shorter. We expected 0.06 off the wire ratio, and
did not measure it apart from other changes.

## Moves

A move is announced 70 ms ahead and desks listen to both routes meanwhile. Nothing depends on their hearing it
([two layers](two-layers.md)). Three things had to be learned:

- **A desk must go on mending the old lane** until it has really left it. It used to stop at once. With that and one other
  bug in moves, the first full-size run had 866 fetches and a freeze of 52 ms. Later ones have freezes of 7 to 16 ms.
- **The first map matters.** With no rates yet, no trunk looked worthwhile, and desks' sockets overflowed in the first third
  of a second. A publisher that has not spoken is now assumed to be busy.
- **At low rates a better map is only noise.** Maps moved again and again, and every move drew NAKs. A move must now save
  the average listener 50 messages a second.

## What limits it

A quarter of what a desk receives is unwanted: part from trunks, part from branches that hold two or three topics. In a
throwaway model of the layout, no threshold or exponent moved the wire ratio by more than 0.01 for the better, splitting trunks made it
worse, and doubling the groups took off 0.26. The group table is the limit.
