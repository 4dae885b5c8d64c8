# The way back is a link too

Everything here is simulated, in one draw. *Old* is f6e956b's recovery. "Lost" is the lab's `owed_lost`, which also counts a backlog that was paid only after the feeds had stopped.

## The problem

Where the line into the publishers was thin or bloated, late answers bred requests. In `thin-way-back` that line was offered 3 to 12 times its rate for the whole run.
A hello was repeated at least every 100 ms, a NAK five times in 9 ms, and each new hole began a fresh run of fetches. All 674 of the judge's violations were `Late`. Those that we looked at were
at desks that had not got a start from their publisher a whole window after subscribing.

## What was chosen

Each feed has one ration for all its requests (`presence/way_back.rs`). Hellos are its probes, since only they are always answered. A hello that queued spaces requests by twice its wait.
More hellos lost in a row than the forward loss explains multiply the spacing by four. A NAK that finds no room counts as lost, and the next fetch names the hole.
A lane with three rationed listeners sends parity unasked, which removes most of the need to ask. At the cheapest price, reports take a tenth of the feed at most, as in RTCP.

| Lost (of those, with no fault) | Old | Before | First ration | As chosen | At the end of the day |
|---|---|---|---|---|---|
| `thin-way-back` | 770,954 | 787,567 | 619,506 (283,285) | 339 | 1,183 (0) |
| `bloated-way-back` | 775,660 | 761,490 | 425,076 | 465 | 17,255 (0) |
| `policed-way-back` | 0 | not run | 149,295 (41,891) | 0 | 0 |
| `starved-way-back` | 61,313 (6,365) | not run | 21,019 (2,108) | 0 | 0 |
| `thin-lines`, all with no fault | 207,442 | 8,041 | 30,728 | 28,299 | 8,852 |

The column "As chosen" counts only what could have been saved. The first ration still broke a promise in three of the five, and the chosen one in none. Its changes were made together, so what each gained is not known:
parity ahead, jitter on repeats, the spacing for a run's first fetches too, a slow release after a relapse, and a longer memory for rationed listeners.

## What we got wrong

- **One estimate of lag for all desks,** in the heartbeat. It saw no policer, slowed desks that did not share the line, and any fetch could set it. It is gone.
- **Limiting the spacing by the rationed hellos that reach the publisher.** Those are in the very queue, so the limit came seconds late, and fell to nothing in a cut. The audience's size limits it now.
- **Narrowing by half at each answer.** Small packets pass a full line where large ones do not, so at 50% loss the same fetches starved for good.
- **That only the way back was full.** In `thin-lines` welcomes take a third of the way out. Fewer reports took it from 58,041 lost to 28,299. It still loses, at desks with no fault.
