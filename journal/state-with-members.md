# Keyed state over the merge by position

This is the watcher's half of [the merge by position](merge-by-position.md). [The oracle over the protocol](the-oracle-over-the-protocol.md) checks both. All figures are simulated.

## The problem

The watcher had a merge of its own. It kept a whole replica for each member and one more for the feed, and showed the picture of whichever member seemed furthest on. It asked the core which *life* of a name each member's topic was, and the core guessed that from timing.
Its searches of 2,000 worlds had known failures: a running train removed, and a complete watch without a train. A late watcher showed a topic as live that one member had retired.

## What was built

Changes go through the core's merge like messages. A feed's topic is one replica. The merge says where its changes have a break and when a snapshot can be joined, and the watcher only fetches and follows.
`watch/merge.rs`, `watch/feeds.rs` and `Placing` are gone, and the modules of `watch` no longer import each other in a circle.

The crate did not shrink. It went from 4,957 lines to about 5,430. The old merge's 636 lines became about 1,150, which also choose among members, compare checksums, and handle rights and changeovers.

## Decisions

| Question | Decision | Rejected, and why |
|---|---|---|
| Where does the checksum travel? | As the last message of a member's snapshot. A desk fetches only that one message from each other member | The design put it in each stream's listing. That costs every heartbeat four bytes a topic, for a question that is asked once. A sum in each change says nothing of a quiet topic, which is where a wrong load lasts |
| How is a busy topic compared? | The desk keeps its own checksum after each change while it waits, and compares at the snapshot's `through` | Waiting for both to stand at one number never ends |
| Is every topic compared? | Not one that both began empty while the desk watched, since the merge compares all its changes | Short-lived topics would each cost a snapshot. The first rule was "declared after the member was complete", which spared a member that had kept a retired topic |
| Which member is right? | Neither. The topic is stale and disputed until one side has gone, or a change cures it | Disputing single keys needs a replica for each member |
| One snapshot, or one from each member? | One, with another member asked after 250 ms without progress | Fetching all doubles a start's traffic. The price is up to 250 ms more if the chosen member dies just then |
| A topic that is retired, but still in a member's catalog | It counts as an empty snapshot, from the first pledge after the retirement | A retired topic answers no request, so a new watch waited until it was forgotten. The pure oracle's members had answered |
| A gap that only a dead or hung member could fill | A watcher gives it up after about 250 ms, since a snapshot makes up for it. A subscriber still waits a window | With the merge's own rule, a lone member's crash and restart left every screen stale for a window, 10 s by default |
| A topic with no keys and no event | Shown while a member that is level, and whose catalog is known, has declared it | On any member's word, one that came back from a cut showed its old trains for 2 ms each. Never showing it left a complete watch without a topic that the desk knew of |
| A change of rights | Keys are deleted only if every member known to have held them is refused. Otherwise they are compared again | Deleting when no *present* member was permitted removed good keys after a clean close |
| A `LiveMap` with a long backlog | Passes over it with a `TooOld` notice and takes a snapshot, as for a plain publisher | |

## Wrong guesses

- **An audit waited for the member's pledge to reach the topic's last change.** On a busy topic records are always ahead of pledges, so it was never compared. The first test of a wrong load on a busy topic showed it.
- **A topic that is shown as empty needs no freshness.** It does: its cursor can be stuck at a gap while the subscription's is current. A watch was complete and fresh without a train (1 of 400 worlds).
- **Events are enough to keep the watcher's table in step with the merge's.** The merge drops a topic silently while no watch exists, and a later watch waited for it for ever. Real processes found this, in 6 of 12 fault runs.
  The worlds had only ever renewed a watch at once. They now leave pauses, and each review drops what the merge no longer follows.
