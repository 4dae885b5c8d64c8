# What a durable desk may infer, and from what

## The problem

About forty outside scripts showed a durable desk that skipped, repeated or reordered messages, or said `Current` or confirmed too soon. The simulation's 10,000 worlds had missed them all.
It had no list of publishers, no scopes, one folder for each name, a handful of restarts, and no rule on counters or receipts. Its rule on order took any open notice as an excuse.

## Choices

Only the chosen option was built, unless a figure is given.

| Question | Options | Chosen, and why |
|---|---|---|
| Which epochs follow a bookmark | Their times. The folder's chain | The chain, once any of its epochs is known. Times remain for a folder that has never been read, since nothing else relates it to the desk's origin |
| How a desk learns that an earlier epoch had another scope | Put past scopes in heartbeats. Visit every history | The visit. Stored segments have no scope, and older publishers would send none. An epoch that is heard to be out of scope is not read |
| Old messages in a second folder | Deliver them late. Give all up. Give up those older than the last that was delivered | The last. The first breaks the order, and the second loses a day's history because one epoch crashed before its first write |
| An epoch that a folder calls crashed | End it. Never end it | End it and keep its cursors. A copy of a folder looks like a crash, and only hearing the epoch again tells them apart |
| Who is a stray | Any publisher that offends. One that lacks a right of its name, has no rule of its own, and has had no topic that is taken | The second. The first would stop reading a true publisher over one mistaken rule |
| When a refused range is named | As it is passed over. When the list allows it | The second, as for a plain subscriber. The first gives a notice at each start beside any offender |
| How live events are taken | 1,024 at a time, with a second path for notices. One at a time, from the ordinary batch | One at a time. Freshness is then judged by the code that judges it for every subscriber |
| How a bookmark's file is locked | A second file. The file itself, and each draft | The file itself, which leaves nothing behind |

## The wider worlds on the old logic

These are simulated, with 60 worlds for each oddity, and 51845137's `follow/` on today's protocol. The rule `Counted` was off, since that code has no such counters. A world counts under the first rule that it breaks.

| Oddity | Worlds that fail, beyond 9 to 12 by `OldIsNotCurrent` |
|---|---|
| None | 1 `InOrder` |
| `Stray` | 10 `GoesOn`, 5 `NoSilentGap`, 4 `DeadIsNotCurrent`, 2 `OnDisk`, 2 `Confirmed`, 1 `JoinsLive` |
| `MistakenList` | 5 `NoSilentGap`, 1 `Confirmed` |
| `Clock` | 5 `Confirmed`, 1 `OnDisk`, 1 `InOrder` |
| `SpareHost` | 6 `InOrder`, 6 `Confirmed` |
| `CrashLoop` | 1 `Once` |
| `Scope`, `StandIn`, `TrailingMember`, `SlowDesk`, `SmallTables` | Up to 5 `Confirmed` and 1 `InOrder` |

The last five do not show the bugs that they were written for. A publisher returns to its scope, or restarts, before the end, and the old code ignores the small bounds. Scopes and stand-ins have tests on real processes instead.

## What the wider worlds found in the new code

The first version passed the old worlds and every script that could judge it. The wider worlds, with their stricter rules, then found these:

- A publisher that had closed and lingered with another folder was read after its successor. Folders were read one after another, and not by age.
- A visit for a new epoch took the place of live events that had come already. If its folder lacked them they were lost, after the receipt had confirmed them.
- A full table of cursors dropped some that a visit under way still needed, which repeated messages.
- A hole that was left to the topics' own numbers went unnamed in a stream with several topics.
- After the crash of an epoch that was out of scope, one that left no trace had no notice.
- One epoch's `Retired` ended the `Behind` of a topic that a second epoch of the name still owed.

We had expected `born_at` just after the last time of the folder to show every clock that was set back. It shows only a step that is longer than the time between two epochs. The births that the desk has timed itself show the rest.
