# Keyed state, with snapshots as ordinary catch-up

## The problem

A desk that started in mid-shift knew 12 of 200 signals, because a signal speaks only when it changes, and nothing told it so. After a
loss notice it was as blind. The cure could not be a server, nor a second way of moving bulk data beside catch-up: recovery had only just been cut down to one.

## Where a snapshot goes

The sums are for `peak` as 200,000 keys: 24 KB a topic, 7 MB a desk, and a desk's feed of 100 MB/s.

| Option | Why not |
|---|---|
| Put each key again before it leaves the window, and let a new desk rewind | Needs nothing new, but the desk reads the whole window: 1 GB for 7 MB of state. |
| Write the snapshot into the topic's own stream, on request | Every desk that is already in step must receive it, or have a hole. Ten starts a second would add 70% to its feed. |
| A transfer of its own, as DDS and Zenoh have | It needs its own pacing, repair and sharing, and competes blindly with the leases. |
| One stream of snapshots for a whole publisher | A shadow goes by stream, so each member of a crowd would get every topic's state. |
| **A second stream for each topic, in the window but never on a lane** | Chosen. |

The desk asks which messages to fetch, and the answer becomes a hole. From there it is any other debt, and no file of `catch_up/` changed. The hole is a subscription that
has already been dropped at its last message, which streams could do before. One key is one message, so estimates of debt, packing and large values all work as they did.

Snapshots have a log of their own in the window. In the common one, a desk's request could have filled it and made `put` fail.

## A snapshot of no one moment

A consistent copy needs either a lock for the whole of it or copy-on-write, and `put` must not wait. But the desk follows the changes from before the snapshot
begins. So it keeps the last change of each key, deletes too, and takes from the snapshot only the keys that did not change, which were the same all along. It is in step once it has
every change up to the snapshot's end. The publisher can then copy 32 KiB at a time, and the desk's memory goes with its keys, not with how long it waits.

The table is an `IndexMap`, copied from its last entry to its first. A delete moves only the last entry, and only downwards, so none slips past the copy.

`put` does not touch the table. It leaves its message in the intake, as `publish` does, while there is sure to be room even if every key is new.

## Smaller choices

- **Complete is said of a publisher, in its heartbeats.** A marker in each stream could not tell of a topic that the new life lacks, or of a publisher with no matching topic.
- **A restart always takes a snapshot,** even at a desk that heard the load. That is one path in place of two, and gives the desk a change number from after the load.
- **Two publishers of a topic keep separate keys.** Last writer wins would need an order between streams, and desks would disagree.
- **Conflation has a thread.** A polled watcher that skips would still overflow its socket between polls: 4 MiB lasts 40 ms. The live map needed the thread anyway.
- **A new watcher's subscription begins 90 ms after the call.** Before, it also fetched the 20 to 70 ms of changes from before it was on its lanes, which the snapshot makes needless.
  With half of 30 desks starting at once (simulated, full rate), the dispatch starters' p99.9 fell from 73 to 9 ms, and the time to be in step stayed at 0.4 s.

## What went wrong

- **One byte more in each heartbeat** made `a_jam_on_one_rack_does_not_starve_a_desk_on_another` fail, at 2.56 s against 1.5, with no state in it. The new fields now take no room when absent, which was
  wanted anyway. That the scene is so near an edge is a weakness of recovery, and not mended by this.
- **Random scenes found three faults in what a conflating screen is told,** and none in a map: a stream removed without a word after only `Stale`, the same after `Stale` and `Fresh`, and a `Synced` that
  lacked a publisher whose first topic had just come.
- **The swarm found two more, in 150,000 seeds.** A stream that was waiting for its turn on a slow screen was called fresh, because the library's own map was. And one publisher that could send but not
  receive kept every new watch on the bus from being synced, since its topics might have matched. It now counts as unheard after a second.
- **The checker had a false alarm,** which the longer catalogs exposed. It took a poll made under `Behind` of every topic for a claim that one of them was current.
- **Late starts in the swarm found a fault in the reminders,** with no state in it: a desk that started while its switch had forgotten stayed deaf, since it knew no publisher to miss.

## The checker fires

Each line was broken in turn, and `lineside-lab swarm --state --promises-only --seeds 1000 --max-failures 1000` run.

| Broken | Seeds that fail |
|---|---|
| The snapshot's value wins over a change's | 132 |
| In step without the changes up to the snapshot's end | 133 |
| Any old snapshot will do | 156 |

Copying the table from first to last fails `a_large_state_is_exact_though_its_keys_come_and_go_while_the_snapshot_is_written`.

## Not done

After a loss, a watcher still fetches the rest of the window before it is in step. It could skip to the snapshot, but a stream has no way yet to pass over messages that are still repairable.
