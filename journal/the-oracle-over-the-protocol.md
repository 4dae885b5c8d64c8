# The members' oracle over the real protocol

All figures are simulated. [The merge's entry](merge-by-position.md) has the pure oracle, and the causes of what this one found in the core.

## The problem

The pure merge had passed 100,000 scenarios, but on a transport written for its tests. The judge that ran on the real protocol excused six cases, and four of its five searches were expected to fail.

## Options

| Option | Verdict |
|---|---|
| Give the test the merge's hidden events, such as where a subscription starts | Every rule would apply as it is. But it needs a hook in the product, and misses the inbox, where most of the later bugs were |
| **Judge only what an application sees** | Chosen. The rules moved to `lab/lineside-oracle`, and `scenes/members/trains/reader.rs` and `viewer.rs` put events to them |

An application is not told where it starts, so it is owed everything from the latest start that would be right. Rules that need the merge's inside stay with the pure oracle: `LateStart`, `NamedWhatItHad`, `HeldTooLong`, `KnownBehindButCurrent`, `WrongLag` and the limit on memory.

A world has two or three members, one to six desks and 14 faults, and takes about 0.4 s of a core. It mixes reused names, crashes, closes, hangs, pauses, twins, cuts, one-way links, restarts from any position, missed events, new and skipped runs,
rights with a lying member, overlapping and renewed subscriptions and watches, rewinds, `max_age`, slow readers and state. `make test` runs 900, and 200 more in which one member is always well and no warning is allowed.

## What it found

| Fault | How often |
|---|---|
| A silent gap, when a reused name's earlier topic was forgotten during a desk's pause | 2 of 600 worlds |
| A message withdrawn by `unsubscribe`, with a later one still delivered | 1 of 8,000. Real processes showed it first, as a duplicate |
| Keys of one run shown under the number of another, after a new watch in a cut | 1 of 600 |
| A complete and fresh watch without a train, whose empty topic was stuck at a gap | 1 of 400, and with rights 1 of 8,000 |
| `Current` while the gap before a young member's first number was unnamed | About 1 in 100 |
| `Current` ahead of unread messages, after a retirement or a new run | About 1 in 100 |
| An earlier run's messages after `unsubscribe` | 2 of 600 |
| No open notice for a topic that had once been refused | 1 of 4,000 |
| A false `Behind` as a topic began, and a false notice for a dead spare | Most of the worlds with a well member, and about one in five |

## Fresh worlds

The target was 100,000, which takes 12 hours of a core. **16,500 were run,** on two builds.

| Build | Seeds | Broke a rule |
|---|---|---|
| f3085504 | 1,000,000 to 1,011,999 | 12 |
| af287a29 | 2,000,000 to 2,004,499 | 2 |

Four of those 14 were traced to bugs and fixed, and one to the judge. Seven passed on the next build and were not traced. Five of the seven were reports of a silent gap, and four of those have the form of the judge's error. A change of the protocol gives every seed a new draw, so that proves little. Two still failed, and were later [traced and fixed](where-feed-subscriptions-begin-and-end.md):

- **Seed 2,001,920.** A slow reader has had a topic's open notice for the end of a run, and is told `Current` some milliseconds before it reads `Closed`.
- **Seed 1,009,289.** As a desk first meets a feed, a topic that lacks old events is not behind. How long that lasts was not traced.

## Does it catch faults?

`spoilt.rs` spoils what a desk is told in 17 ways, and each breaks a rule. Eleven faults were also put into the product, one at a time, and run on 200 worlds.

| Fault | Worlds that broke a rule |
|---|---|
| A stream's loss is not reported to the merge | 28 |
| A member's floor is ignored | 78 |
| A range goes one number too far | 90 |
| `forgotten` is ignored | 10 |
| A lease never ends | 149 |
| A member with fewer rights speaks for the feed | 21 |
| A snapshot from before the break is taken | 7 |
| A snapshot is joined before the cursor has reached it | 9 |
| A retired topic counts as always empty | 9 |
| Changes are not laid over the snapshot | 52 |
| An empty topic's lag is not counted | 1 |

## Wrong guesses

- **The new judge had errors of its own,** about as many as the product. It forgot that open notices can overtake, that a run is announced only with its first topic, and that a rewind can begin after the subscription that it replaces has ended.
- **`Behind` for `>` first excused every topic.** In a cut it is always given, so it hid each false `Current` there. It now excuses only names that the reader does not know.
- **Random worlds missed what a few dozen runs of real processes found:** a watch that never completed, `Current` after a renewal within a cut, and a duplicate after `unsubscribe`. Each needs two or three calls close together, and a world made one at a time.
