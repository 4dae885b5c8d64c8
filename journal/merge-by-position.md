# Merging members by position in their source

This entry supersedes [members.md](members.md) and [level-members.md](level-members.md), which describe the merge that it replaced. The rules are in `crates/lineside-merge`, and `subscriber/streams/merge/` in the core connects them to the protocol.

## The problem

Under load and faults, plain publishers kept their promises in 212 million deliveries. The same runs found eight new bugs in feeds with members, and four were silent losses. Mending case by case had not converged.
The bugs share a cause: the old merge inferred from timing which run of the source, and which life of a topic, a message belonged to.

## Options

| Option | Verdict |
|---|---|
| Go on mending the old merge, which has 3,815 lines and 636 more in the watcher | A trial patch made three of the eight scripts pass, and a random seed still skipped messages with it |
| Numbers for each topic, with a number for each life | Nothing would show a lost last message, or a topic that came and went while members were down |
| **One log, with a position (run, number) for every event** | Chosen. It is MoldUDP64's session and sequence with A/B arbitration, and runs are ordered like Kafka's epochs |

A member states only facts about the log, and a fact stays true however late it comes and whoever sent it. A subscriber has a cursor for each topic. A cursor moves by a delivery, through a range in which a member shows
that nothing is missing, or with a notice for exactly the positions passed. Clocks decide only where a subscription starts, when a gap is given up and what is current.

The price is a change of API: `run` becomes required, and numbers belong to the feed.

The crate has 2,140 lines with its comments, against an estimate of 1,500 for the whole replacement. Subscriptions, rewinds and rights were not in that estimate.

## Decisions

A model in Python came first. It had one fixed subscription, whole lists, no rights and unlimited memory. These are the decisions that it left open.

| Question | Decision | Rejected, and why |
|---|---|---|
| Which cursor stands for names not yet seen? | One for each subscription. A new topic begins at the lowest that matches | One for the feed has already passed names that a later rewind wants |
| A full reorder buffer | The record is refused, and the member's stream stays where it is. A refused record still shows that nothing lies before it in that stream | Dropping a held record means withdrawing every member's range over it, since a second copy was dropped as a duplicate |
| A partly read catalog | Silence counts only up to a pledge whose whole catalog was read, and above the highest `forgotten` on any page. A new subscription makes every catalog stale | The pledge's own `forgotten` misses a topic that is forgotten between the heartbeat and the page |
| Where a stream's range begins | At the member's *floor* for that topic, which comes with the answer that places the stream. After a loss, at `expired`, until the next record's `after` narrows it | The `forgotten` of the latest pledge may be older than the topic |
| Rights | A member with partial rights counts only on its declared topics. A change of rights drops its held records, and every stream of those topics is placed again | |
| `unsubscribe` | The sink withdraws unread events, and the cursor goes back to what the application was handed. The topic is kept for a window, so that a renewal or rewind repeats nothing | If the cursor stays, a later rewind skips the withdrawn messages silently |
| A subscription that ends before it has started | One open notice for its pattern | |
| Rewinds | A cursor goes back only over positions at which nothing was told. The rest is named as `Overtaken`. No rewind enters an earlier run, or goes below the last event of a dropped topic | |
| Open notices | One for each spell in which a cursor cannot be shown to be within a window of the present, whatever the cause | |
| `max_age` | A gap with a held record behind it is given up after half of `max_age`. Judging ages at hand-over stays with the inbox | |
| Slow readers | Freshness is a function of a position, and the position is the one before the first unread event. So no topic is current ahead of its own notice | |
| State | The merge says in its stream of events when keys are out of step, and from what to rebuild them. The watcher only follows | Asking the merge would give answers that are ahead of the watcher's place in the queue |
| Comparing copies | A fixed table indexed by number, in which an event displaces only an earlier one. So it also shows an event that was left out | A history for each topic grows with the topics |

## The oracle

`tests/oracle` judges what an application reads against the source's true log, by 27 rules. No scenario is excused from any. Three rules ask for more than safety (`NeedlessNotice`, `NeedlessBehind` and `NeverInStep`), and apply
wherever the scenario keeps a sound member within reach. After `Closed`, the application is owed no open notice until the subscriber has heard of a later run.

The members in it run the real `Ledger`. The transport is the test's own (`transport.rs`), so these results say nothing about the protocol, which has [its own checks](#what-the-protocols-checks-found). All figures in this section are simulated.

| Check | Size | Result |
|---|---|---|
| Random scenarios, seeds 1,000,000 to 1,099,999, not used in development | 26.3 million deliveries, 1.4 million exact notices and 2.3 million open ones | No rule broken |
| Random scenarios after the merge was connected, seeds 2,000,000 to 2,019,999 | | No rule broken |
| Random scenarios in every test run | Seeds 0 to 1,999 | No rule broken |
| Exhaustive search in every test run | 24 sources, 574,711 states | No rule broken |
| Exhaustive search with two events and two subscriptions (`MERGE_SHAPES=2:2`) | 9 sources, 6.2 million states | No rule broken |
| The eight bugs found under load, as scripts | 40 seeds each | Pass |
| Each rule, with the merge's output spoilt | 27 rules | Each fires |
| Faults put into the source, one at a time | 62 | 50 caught at first. See below |

A random scenario has two to four hosts, three subscribers and five names. It mixes crashes, closes, hangs, pauses, twins, restarts from any position, missed events, reused names, new and skipped runs, cut, lossy, slow and one-way links,
paged lists and catalogs, changes of rights, a member that lies outside its rights, overlapping and renewed subscriptions, rewinds, `max_age`, slow readers, reorder buffers down to none, and state that loads slowly.
The exhaustive search has two names, opens at most three topics, and judges only order, gaps, rewinds and runs. Larger searches did not finish in the time that they were given.

Three of the eight scripts expected delivery after `unsubscribe`. They now expect its one open notice.

### What it found in the first draft

No silent gap, duplicate or wrong picture, and these five bugs:

1. A state topic that was retired before its subscription began was never dropped (19 of 2,000 seeds). It is now dropped when a member's silence shows that it is empty.
2. Ending a subscription that had not started gave a topic two notices (293 of 2,000).
3. A member that woke from a pause said that it had been level all through it. A subscription then started far too early, and got a needless notice (2 of 10,000 were traced to it).
4. After a time with no subscription, a new one got a notice for runs that it was never owed (1 of 10,000 was traced to it).
5. An open notice came late for a topic that a young subscription had opened and an old one also wanted (3 of 10,000).

One wrong guess was in the scenarios. Round trips first took one to three ticks of 40 ms, and 137 of 2,000 seeds broke `NeedlessBehind`. Reading a catalog and placing a stream take several round trips, which with a member
at the full skew is more than `behind_after`. Scenarios that demand freshness now have round trips shorter than a tick, and most others keep the slow ones. On a slow path the effect is real, so the desk places new topics with no round trip.

### Faults that were not caught

Twelve of the 62 passed the random and scripted tests. The exhaustive search was not run on them. One was in dead code, which is gone. One made `Overtaken` notices too wide, and `FalseOvertaken` is now stricter. The other ten have scripts in `tests/edges.rs`. Three of those ten would give a silent gap or a wrong picture.
They are races between a heartbeat and a later `forgotten`, which 2,000 random scenarios did not expose. The faults were chosen by reading the code, so the count is no measure of coverage.

## Speed

Real time, for the merge alone on one quiet core: `cargo run --profile quick -p lineside-merge --example merge-speed`. Three runs, with 200-byte messages on uneven topics.

| Wanted topics | One message, both members' copies | One review, with each topic's `note_read` |
|---|---|---|
| 300 | 73, 87, 96 ns | 27, 36, 35 µs |
| 2,000 | 80, 87, 100 ns | 148, 167, 187 µs |
| 100,000 | 178, 198, 213 ns | 12.7, 15.0, 16.2 ms |

A message that is next, or a copy, allocates nothing. `tests/memory.rs` checks that, and that a topic takes under 700 bytes at the member and the subscriber together.

**A review visits every wanted topic, and at 100,000 that is too slow to do 20 times a second.** The old merge spaces its reviews by up to 100 ms for the same reason. Messages do not wait for reviews, but ranges and freshness do.
The cure, if such a subscriber matters, is to let quiet topics ride on their subscription's cursor, and visit only those that lag. It was left out because it adds a second way for a cursor to move.

## Connecting it to the protocol

| Question | Decision | Rejected, and why |
|---|---|---|
| Who is the author of a merged message in the inbox? | The feed, with a slot of its own and an author for each run. Its events are ordinary ones, so expiry, `max_age`, promotion and withdrawal need no second case | The member whose copy came first, as before. That took five more kinds of event, and a member's names had to outlive it |
| How is it dated? | By the desk's clock, when it is merged. That adds up to a millisecond to its age | A member's stamps cannot be compared with another's |
| How far has a stream been read? | The time that every stream keeps, turned into a number by the member's pledges. A pledge counts only what was published strictly before its time | Pairing each list with its pledge ties the merge to the shape of a heartbeat, and most heartbeats of a large bus have no list |
| What bounds a stream's loss? | Nothing, until its next record's `after` does. If none comes by the next review, the stream is placed again | `expired` in each pledge, as first planned. Streams also give up by their own clock and for `max_age`, where no heartbeat gives a bound. The field left the wire |
| A full reorder buffer | The stream's later records are dropped, and it is placed again when there is room | Making a stream stand still would have put a branch in every plain message's delivery |
| Do a member's lives take turns? | No. One that has closed also serves rewinds while it lingers | Turns exist to keep order, which positions now do |
| A backlog, whose stamps are young | A topic that has been behind stays so until the application has read what ended that | Dating messages by their position would make `max_age` drop them |
| Entering the next run | When every topic would be current in it, or after 200 ms | Entering at once gave a false open notice at each restart after a pause. A grace on that notice broke the oracle's `NoOpenNotice` in 4 of 12,000 seeds |
| A retired topic that lags | It counts as `>` | A warning for each train that has ended |
| A member that only other publishers have heard | No notice, since the cursors account for it. A witness says that the life was a member | Going by the name, since a plain publisher's may also have a `/` |

**A wrong guess.** A new feed's topics first got the same benefit of the doubt as a new publisher's: no lag from before the member's birth. But a newborn member may be publishing a backlog, and 4 of 400 worlds called such a topic current.
Now only `>` gets it, until the subscription starts. The price is a brief `Behind` when a run begins with a message before any heartbeat has shown its member level.

### What the protocol's checks found

The same rules, in `lab/lineside-oracle`, judge desks and watchers over the real protocol in `lineside-state/tests/scenes/members`. The pure oracle had passed 100,000 worlds, and could see none of these.

| Fault | Found by | Cause |
|---|---|---|
| **A silent gap** | 2 of about 600 worlds | A retired topic was forgotten while a later one kept its name, so `forgotten` did not rise. A desk that had not learnt of the later one took the name's absence for silence. The pure oracle's catalog has one entry for each name |
| **A subscription that began late, silently** | A scenario written from the plain publisher's | The desk's clock stood still while a member was born, so the member was asked about too late an uptime. Such subscriptions are now located again |
| `Current` during a cut | Real processes, 4 runs of 4 | A renewed subscription has no cursors until a member answers, and a topic with no event was dropped while it was behind. Either ended the warning |
| `Current` ahead of an unread notice or `Closed` | 4 of 4,000 worlds | The lag waited only for the topic's own events |
| An `Overtaken` notice that spanned delivered messages | Real processes | A topic remembered only its latest subscription |
| A later `max_age` gave up a gap that was owed to a patient subscription | A ported scene | The pure oracle had demanded that, against the documents |
| Numbers that began again in one run raised no alarm | Real processes | The new member's streams were placed above the cursor, so its copies were never compared. A young member is now read from its first record |
| **Messages twice, and out of order,** after `unsubscribe` and a rewind | Real processes, after a pause | The inbox found a topic's waiting messages by a list that assumes rising stamps, and two members' stamps need not rise. It now goes through the queue |
| A needless `Overtaken` notice | 1 of 900 worlds | A later subscription started 200 ms before an earlier one |
| A false `Disagreement` | A replay of recordings | A member that had finished its run was compared with the next |

### Cost

| What | Before | After | How |
|---|---|---|---|
| Instructions for each plain message at a desk, from datagram to event | 1,280 | 1,286 | `callgrind`, 499,000 messages of 100 bytes on 300 topics, with no sockets |
| The same at its publisher | 1,894 | 1,895 | The same |
| Worst delay of a message when a member is killed, with no skew | | 4 to 8.5 ms | `cargo bench -p lineside --bench members`: real processes on 8 shared cores, 100,000 messages a second, 12 kills in all. Nothing was lost or repeated |
| The same with the members 40 ms apart | | 45 to 59 ms | The same |

The desk first took 1,321 instructions, because the merge was inlined into the plain path. Moving the merge out of line saved 21, moving the check for copies 4, and the feed's own ages 10.

The desk's side has about 2,500 lines, beside the crate's 2,500, where the old merge had 3,815. So the estimate of 1,500 was wrong by a factor of three. What has gone is the inference, and not the bulk.

## What is not built

- A message that the full reorder buffer refuses does not hurry its gap, so with `max_age` that topic can wait a window.
- A name that changes between messages and state is two topics, with no order between them.
- A desk asks one member about 60 streams at a time, so placing thousands of old topics takes many round trips.
- `unsubscribe` goes through the whole queue if a feed's topic has messages waiting, so thousands of calls behind a long backlog are slow.
- A member with fewer rights than its feed vouches for no topic, even one that it may publish.
