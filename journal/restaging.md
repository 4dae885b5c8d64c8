# How `replay --onto` decides what to publish

## The problem

Outside tests found eighteen faults in `replay --onto`, where members, retirement, restarts and `--from` meet ([the list](bugs/replay-onto-gives-another-history.md)).
One type of 583 lines held twenty tables, and mixed three jobs: reading ahead, deciding, and sleeping beside real sockets. So it could be tested only on real processes, with recordings written by hand.

## The design

One property: **a desk on the replayed bus gets the messages, pictures and staleness that the recorder got.**

1. **Casting** reads the whole file and writes directions by line: where a life begins, is complete and ends, and where it must already have a topic that only a later line names.
2. **The director** turns lines into steps. It has no clock. `--from` runs the same code and drops the steps, and each role then takes the shortest way to where it is. So there is no second account of what holds at a moment.
3. **The prompter** does all waiting, on a `Stage`. The real stage is publishers. The tests' stage is the real protocol under a fake clock, with a recorder that shares `record`'s own code.

## Options

| Option | Outcome |
|---|---|
| Mend each case | Not tried. Five of the faults were one table that ignored time, and each earlier mend had added a table. |
| Test the steps against a model of a desk | Rejected. Most surprises were in what real desks say, and a model would have shared our mistakes. |
| A queue for each publisher, so that one's wait holds up no other | Rejected. At `--speed max` publishers would drift apart, and the order of their puts decides a shared key. Only messages in a stall are held, for `behind_after` at most. |
| A new epoch for each restart of a feed | Not built. A feed's messages and its state have different epochs, in lines that are in no order against each other. |
| Mark a life complete at its first picture | Rejected. Its successor's desks would drop the keys of topics that had yet to come. |

## What the random histories found

Simulated: 200 histories of 70 steps, each replayed whole, until a moment, and from a moment. The first version that ran failed 195 of those 600.

- A desk was complete while the recorder was not (61). What the recorder lacked may be in no line. The narrator now holds a topic of state that it never loads, for as long as that lasted.
- Wrong guess: that old timestamps make a new topic stale at once. Desks count its lag from its declaration, so its messages wait for `behind_after`.
- The name of a shared stream, in a loss notice, was taken for a topic of state that never came. Its life was then never complete.
- A topic that was retired during a cut looks like one that a successor dropped. Only later lines tell them apart.
- A stand-in resumed before desks had met the publisher whose messages it stood for.

The judge allows for what no bus can show. A recorder is a subscriber and a watcher, and while one is paused they follow different lives of a name.
It also lets a desk lack the state of a life that the recorder never had whole, and be stale on any topic of a publisher that the recorder doubted.

## Results

Simulated, 1,000 fresh histories replayed in three ways each: 2,999 held. In the other, a desk lacked the loss notice of a reused name, which is mended.
Of the thousand before, two showed a crash where the recorder had seen no end of the life, or saw its close only after `--until` (5073 and 5365).

Seeds 20,000 to 20,999 had three that failed. [One is mended](bugs/replay-onto-leaves-out-open-notices.md) (20361), one is of 5073's kind (20339), and one plays a crash 0.35 s early, where a notice first names the successor (20041).
After that, one of seeds 30,000 to 30,999 failed (30541). A desk had a true change as live for an instant. The recorder had it only in a sum by then, and by itself after `--until`, where the judge does not look.

At f9cf793c, 2,997 replays of seeds 40,000 to 40,999 held. In the other three, of seeds 40381 and 40957, the recorder was complete and the desk was not. They are not traced, and `histories_that_were_never_traced_leave_desks_complete` is expected to fail.

Real processes on one machine, `outside/finds/tools/onto-round-trip`, 50 seeds once each: 48 held, and one ended with no state to compare.
The last found that a feed which ended while loading kept desks incomplete. It holds since that was mended.

## Cost

Each stale spell now shows, and takes `behind_after` and 0.1 s. Before, one with no message in it could vanish. A replay of a quiet recording lasts as long as the recording.
