# A member's publisher, and its recordings

[merge-by-position.md](merge-by-position.md) says why members state positions in their source. This entry has the choices that were left on the publisher's side.

## What a heartbeat may count

A desk turns "this stream has been read up to time T" into "up to number N", by the pledge of a heartbeat. If the pledge counted a record that the list did not, the desk would skip that record silently.

| Option | Verdict |
|---|---|
| The present pledge | Wrong whenever messages wait, as under `max_rate` |
| Search the window for the first unsent record | Exact for records, but the lease of that time needs a second history |
| **The ledger's own history of (uptime, `through`, lease)** | Chosen. It already answers where subscriptions start. It errs early by a ten-thousandth of a window, and is kept for as long as the backlog lasts |

A record of the heartbeat's own instant is not counted, since an earlier page of that instant may not have listed it.
The history first dropped any mark that came within a step of the last, so the end of a burst stayed unknown until the next heartbeat. It now replaces the last mark instead.

The plan had `expired` on the wire. The subscriber places a stream again after a loss, and the answer has the floor, so the field was removed.

## Checking numbers at the call

Errors are due at the call, but `publish` only queues. The plan gave the queue a second `Ledger`. It has one number instead: it takes a message whose number is the last plus one, or a `skip_to` that rises, and hands every other call
to the protocol at once. So each rule is written once, and a queued message needs no stored number. `alive` and `skip_to` queue between messages, at most one note to a message.

## Loads

| Option | Verdict |
|---|---|
| Before `mark_complete`, the next number is an event and the same number is a load | A program that loads one topic under 5 and another under 6 would publish a false event 6 before it failed |
| **Every change before `mark_complete` is a load, and all have one number** | Chosen. A program that replays its log calls `mark_complete` first |

## Replaying a feed onto a bus

Recordings used to show a feed by the arithmetic of its epochs. A run is any number, so the recorder now writes a `member` line. Two designs were run on 600 random histories for each of four kinds of replay, in the simulator.

| Option | Replays that broke a rule |
|---|---|
| **The feed is one life, for as long as any member lives** | 3 of 2,400, all on the safe side: the desk was not complete, or had a doubt. One was traced to the feed and fixed. The other two are of the kind that plain publishers show too, and are not traced |
| Each run is a life, and members' lines are passed over | 8 of 2,400, and in two the desk was not `Behind` where the recorder was. A feed's topics outlast a run, and its open notices do not end one, as they do for a plain publisher |

The second would show desks each new run, so it is worth another try by someone who changes both of those.

## A member's death

Real processes on one machine, on eight cores while the others were busy: `SKEW_MS=40 AWAIT_SPARE=none,kill,kill,kill cargo bench -p lineside --bench members -- 100000`, with the `quick` profile.
Each member was killed three times at each skew, at 100,000 messages a second. Nothing was lost or repeated. The figures are the slowest message, from when its source had it.

| Skew | No fault | The leading member is killed | The other is |
|---|---|---|---|
| 0 | 3.5, 4.1 ms | 6.5, 7.3, 8.5 ms | 3.8, 5.6, 7.3 ms |
| 40 ms | 5.0, 8.1 ms | 44.8, 46.0, 58.7 ms | 5.4, 6.7, 7.5 ms |
