# Crowds catch up on shadows, and not on their lanes

Everything here is simulated. Both rivals were built on the same [lanes](quick-lanes.md). The one that lost is commit 961d5a15, which the next commit reverts.

| | On the live groups | On shadows |
|---|---|---|
| How | Holes are multicast on the lanes, to a second port. Any congested listener brakes the sweep | Holes go to a second group for each lane. A desk joins only if it can take the speed |
| Needs | No joins, and no entries in switches' tables | One group in eight, and 20 ms to join |
| Size of catch-up (old: 3,750 lines) | 1,274 | 1,068 |
| Who pays | Every listener's link | Only links with a member behind them |

The first failed fewer tests, and passed 80 of 100 `harsh` worlds, where the old design passed 70. But one narrow site anywhere holds a sweep at its floor, and a crowd elsewhere then loses messages that
its own link had room for. One faulty or malicious listener can do the same. That is against the promise that nobody waits for a slow desk, and no tuning mends it.
We took from it a fixed threshold for loss, and unicast for a member that hears nothing.

## The shadows' speed

There is one for each publisher: the median of the crowd for which speed times size is greatest. It rises no faster than a desk's own, so that those who cannot follow have time to leave.

- **Debts that can still be paid go first.** With plain turns, a desk at the window's edge took the time of those that could have been saved.
- **Repairs on a shadow count against its speed.** They had been extra, on the very link that was losing packets.
- **Members do not run ahead by unicast while that speed is still rising,** or 20 desks were sent 24 copies of a snapshot. It is now 12, and the old design sent under 5. At the cheapest price they may: waiting there froze a bystander of `harsh` 700016 for 1,200 ms, against 108.

Their weak spots are a narrow port on a merged shadow, and crowds that want different snapshots of one stream, which take turns.
