# A check of the new hot paths, requests, histories, archives and screens

A model that wrote none of this code listed the promises from the documents, dealt faults to real processes, and judged their records.
The rigs are in [outside/finds/layers](../outside/finds/layers/README.md). The builds ran from a495c3a9 to 747648b1, with the profile `quick`, on one machine.
Floods had four cores to themselves unless stated. Most other runs shared 20 cores with a load of 70 to 200, so they say nothing about speed.

## Why new rigs

`drive.py` sets `gso_max_segs 1` on its hosts and never turns GRO on. It publishes and takes one message at a time. So it reaches none of trains, batches or C's handler.
In `flood.py` with `offloads=card`, a desk read 298,000 packets in 28,000 pieces, which shows that trains were in use. On two LANs desks joined almost none.

## What held

| Part | Runs | Result |
|---|---|---|
| Batches, trains, shared read buffers and `lineside_poll_each` | 15 floods, with messages from 0 bytes to just under 1 MiB, offloads on and off, a key, two LANs, `peers` and members | No wrong byte, gap, young age, late `Behind` or message past `max_age` |
| Memory of a desk that holds one event for 5 s, with `held_bytes` of 64 MiB | One run each, at 50 MB a second | 101 MiB, where 17fcd608 took 89 |
| `record` to a file | SIGINT, SIGTERM, SIGHUP, SIGKILL, a full disk, a limit on file size, odd bytes | All that was published before a catchable signal was there. The others replay as cut short |
| Requests | 61,000 calls under 103 faults, and 140,000 packets played again | None was handed over twice, late, or after `NotDelivered`. Calm servers always replied. Once, on busy cores, `b` was asked while `a` had no fault |
| Histories of plain publishers | 27 runs of `histories.py`, and flipped, cut, missing and swapped segments | Each message came once and in order, or was named. None that was on disk was lost |
| A bookmark at 50,000 messages a second | 11 restarts, while the key rotated and the publisher moved | 1.3 million messages, each once |
| `lineside web` | Two runs of `screens.py`, other origins and paths that climb | No frame was live in a fault |
| `drive.py` | 23 fresh seeds: 9101 to 9105, 9111 to 9125 and 9130 to 9132 | No silent gap, duplicate or wrong live picture. One topic was `Current` for 0.22 s while unheard |

Most seeds of `drive.py` ran at 2,400 messages a second. The first five ran at 12,000 on the shared cores, where the desk that takes everything fell a window behind and lost messages with notices.
Those five also gave late and false `Overdue` and `Silent` notices. Seed 9101 broke no rule on four cores of its own.
The other seeds had late messages, and a few notices that came twice or were too wide. In 9114, three messages of a feed came from 0.33 s before a rewind, after a member's cut.

## What was found

| Bug | Cause | Now |
|---|---|---|
| A resumed desk got a retired topic's messages twice | It forgot the topic while its publisher, which had no history, was cut off | Fixed |
| A range on the disk of a restarting member was given up at once | A hole waited only for members that were heard | It waits 10 s for any that the desk knows, and [then gives up](../docs/known-issues.md) |
| A rolling restart froze a durable desk for 10 s, and gave a false `Loss` | The fix above. The desk waited at a hole in one member's history that it had already had live | Fixed for a desk that has no loss of its own |
| A replay of a time in which the recorder was paused or cut off gave 0, with no messages | The notices lay after `--until` | Fixed |
| An archive of a slow feed outgrew `--max-size` | Only a full block was measured | Fixed |
| `pub --input jsonl` dropped `{"event": "departure"}`, and gave 0 | Any unknown event passed for a notice | Fixed |
| A page on another host stayed live after its server hung: 4.5 s after a day at 50 ppm, on a fake clock | The clocks were compared only once | Fixed |
| A mute watcher is told `Removed` of a feed's living topic | Not traced | [Open](../docs/known-issues.md) |
| A renewed subscription to a silent publisher is `Current` for a moment | Not traced | Open |

## Wrong guesses

- On the shared cores, floods on two LANs made a healthy desk 2 to 4.6 s late. On cores of their own it was 0.13 s late at most, or as late as the publisher's fault. The first was starvation.
- The first `histories.py` put each member's own time in a feed's messages, so members disagreed throughout. A feed's messages now have no time, and their ages are not judged.
- `calls.py` called it a bug that a caller with `peers` asked member `b` for 5 s after `a` had started. The documents allow that.

## Not checked

A loss of power, a slow disk, changes of the wall clock, a real browser, Java, and the C calls for requests and bookmarks. No judge here has been shown to fire on spoilt records, beyond the bugs above.
