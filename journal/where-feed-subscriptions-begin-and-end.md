# Where a feed's subscriptions begin and end

The [merge by position](merge-by-position.md) needs no clock to place an event. It does need one to say where a subscription starts and what it is owed as it ends, and the wrong answers that were left all lay there.
Figures are simulated unless they say otherwise.

## How the faults were found

[The oracle's random worlds](the-oracle-over-the-protocol.md) changed a subscription at most 14 times, one call at a time. On 17fcd608, 3,000 fresh ones found one fault.
`the_same_holds_while_subscriptions_keep_changing` is the same world with one to three calls in a row, every 0.1 to 3 s. It costs the same, and 9 of its first 200 seeds broke a rule.
Those that were traced were errors of the judge. Once the judge was mended, 6 of 3,000 did, and five of those were one fault in the bus.

| Fault | Seen in | Cause |
|---|---|---|
| **No notice at `unsubscribe`** while a member was cut off | Real processes, `drive.py` 352 | The desk judged by the member that it heard, which trailed |
| **No notice at `unsubscribe`** for a backlog | World 3,002,177 | A subscription under 200 ms old gets no notice, but this one had taken the backlog over from an older one |
| **`Current` while old messages were lacking,** or no notice at `unsubscribe` | Five of the new worlds | A later subscription reset the lag of a topic whose earlier one had yet to start |
| **`Current` ahead of unread events** | World 2,001,920 | The merge dropped a topic that the next run lacked, and its lag went with it |
| **Not `Behind`** for up to 200 ms of a new run | World 1,009,289 | A subscription that had yet to start kept a new feed's benefit of the doubt after the run was announced |
| Messages from up to 10 s before the call | Real processes, 352 | A young or finished member's answer started the subscription, and the member that knew better was not asked again |
| A false open notice for the next run | A test for one of the above | The empty range between two runs was told as `Overtaken`, to a subscription made between them |
| The same open notice twice | Real processes | One came after a window, and one when the run was given up |
| `Overtaken` over delivered messages | Real processes | The notice for a pattern ignored what its one topic remembers |

Each has a test in `scenarios/retiring/feeds.rs`, which was seen to fail without its fix.

## A silent member at `unsubscribe`

Member a is cut off, and b may trail it by 250 ms. The desk gets the same datagrams whether or not a published something 260 ms ago.

| Option | Verdict |
|---|---|
| No notice for a current topic, as before | A silent gap |
| No notice if the desk has all of b's latest pledge | The gap shrinks to the age of that pledge, and stays |
| Decide later, when b has caught up | That is the following of dropped streams, which was deleted for its bugs |
| **A notice while any known member is silent** | Chosen. It is nearly always false, and comes at every `unsubscribe` until the spare is back or has a successor |

One test and one script demanded no notice there, and were replaced. The pure oracle's `NeedlessUnsubscribeNotice` now spares this case.

## A start that no level member has confirmed

| Option | Verdict |
|---|---|
| Wait for every member that may be alive, for up to a window | Nothing is fetched meanwhile, so the young member's first messages would leave its window |
| Drop records that are stamped before the call | Stamps err early, so that could skip an owed message silently |
| **Start, and go on asking** | Chosen. Any answer is a position that the source had reached, so a cursor that has told nothing may move there |

In `drive.py` 352, `unasked-early` and `unasked-after-drop` went from 70 breaches to none, and `silent-gap` from five to none (real, one run each, on four cores).

## A member that has been unheard for a window

It may be dead, or cut off with the very numbers that the other has missed. Waiting freezes the topic for a window whenever the only live member restarts without a replay. Not waiting loses messages that could have been saved.
The desk now waits, and gives an open notice after the 200 ms at which it used to give up. It does not wait for numbers that have left another member's window, nor for the end of a run once the next has begun. Watchers and `max_age` never wait.

**A wrong guess:** waiting with no notice, and for any gap. Two tests showed that a desk then says nothing for a window, and waits for what no member can have.
The first version also gave a gap up at the very moment that the member returned, if another packet came before its first heartbeat. Only real processes showed that (`drive.py` 9003, with `overlap=1`).

## `Behind` as a run begins

Two tests accept it. A trial (8fac5cb1) let a member state where it was first level, so that messages before its first pledge could be dated. It cured neither, since their members publish before they first call `alive`.
A member that replays an hour-old backlog sends the same datagrams, and calling that current broke the oracle in 4 of 400 worlds. So the warning is right by the promise, and the trial's extra field was not worth its narrow case.

## The judge

- It gave a topic a place when one of two overlapping subscriptions ended, though nothing had been told. That made it report false gaps and false `Overtaken` notices. It now remembers the ended one's start apart from what is owed.
- `Removed` went unjudged on a guarded topic in every world with rights. Now that is so only after the list has taken the topic from a member.
- `Unasked` now applies over the real protocol: a topic's first message may not be from long before its subscriptions. It at once found that a member with fewer rights is not asked where to start. That is a known issue, and the rule is off in worlds with rights.
- `NamedWhatItHad`, `HeldTooLong` and `KnownBehindButCurrent` still apply only to the pure merge, and exact notices for `>` are held to no order. An application cannot see what those need.

## What was not traced

The seeds of the seven worlds that failed on f3085504 were not written down, and finding them again takes 80 minutes of a core. Seed 1,649 of the search with one member well passes on f3085504, af287a29 and 17fcd608.

After the fixes, 5,500 fresh worlds ran on two builds: 1,500 of the old kind, 3,000 with changing subscriptions and 1,000 with one member well. Seven broke `Unasked`, all by the known issue of rights, and none broke another rule.
The pure merge passed 20,000 more. The target of 100,000 over the protocol is not met.

A world costs 0.4 s of a core, and its profile is flat: no function has 3%, and the judge has about 3% in all. The rest is the protocol, polled each millisecond for half a minute. So it was not made cheaper.
