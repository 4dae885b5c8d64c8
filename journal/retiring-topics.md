# Topics end in the catalog, and stream numbers are used again

## The problem

A topic for each train is the natural design, and a country runs some 25,000 trains a day. Topics never ended. With 1,600 born a second a desk grew to 51 MiB in 40 s, and the 65,537th was refused.

Every table of the data plane is indexed by a stream's number, and heartbeats list consecutive numbers. A desk may be away for any time, so whatever says that a topic has ended cannot be kept until all have heard it.

## What was chosen

[protocol.md](../docs/protocol.md) has the rules. The rivals were rejected by argument, and none was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Stream numbers | Used again, with message numbers running on. An old heartbeat, digest or fetch stays true of the number, and no lane, map or shadow changed | Never used again: every table and list becomes sparse. Restarting at 1: a generation in every packet that names a stream |
| Topic numbers | Never used again, since applications key caches by them and records name them. A lookup is an index up to the first gap, and a binary search after it | A generation in the high bits: `complete_topics` and the watcher need their order |
| Where the end is said | An item of the catalog, told in its place in the stream | A last record: it would expire with the window, take a message number, and not reach a desk that does not follow the stream |
| A desk that missed the end | One tombstone for each run of forgotten numbers, so at most one for each living topic | Reading the whole catalog again, which needs a second cursor and can be overtaken |
| When to forget | Two windows. A cut that loses messages but is under 20 s still gets exact notices | One window: every loss of a retired topic would be open. Three: half as much memory again, and 2,000 retirements a second where there are 3,000 |
| A name that comes back | It joins its old stream while that is remembered | A new stream: its first message could overtake the old `Retired`, which would wipe a live train from the screen |

## What the tests found

`scenarios/retiring/worlds.rs` draws worlds with cuts, pauses, one-way loss, stragglers, restarts, rewinds and shared streams, and has a judge of its own. The simulator's workloads do not retire topics.

- **`Retired` came before a loss** of the same topic, if its end was known only from a tombstone and its stream lived on. It now always gets the open notice first.
- **A name that came back was called `Behind`** for as long as its stream had been unwanted. The first cure gave the stream a fresh claim, and a rewind to the older topic then passed for live.
- **Retired keys were called fresh** after a cut, because a heartbeat vouched for the stream before the catalog had been read. State is now no fresher than the catalog, once its publisher has retired anything.
- **Deletes with no number** are not allowed while a stream is in step, so `OutOfDate` with the cause `Retired` comes first.
- **Members' topics were matched by counting.** A member that was cut off for over two windows had forgotten some unseen, and stayed one behind. After a gap they are now matched by when they ended.

After the first three, 240 worlds kept every rule, 200 of them on seeds that had not been run before (simulated).

## What it costs

One publisher declared and retired 1,000 topics a second, with three messages each, for three desks at 1% loss (real processes, stock buffers, one run of 40 s on starved cores). Nothing was lost.
A desk grew for 20 s to 23 MiB and had 26 at the end. The publisher had 38 and 42. The tables are kept for new topics, and do not shrink.

## Limits that remain

- [A feed with members cannot use a name again.](bugs/members-lives-of-a-name-are-mixed.md)
