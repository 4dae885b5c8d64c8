# Merging members by position in their source

`crates/lineside-merge` is the pure part of a new merge. **Nothing uses it yet.** When it is wired in, by the plan at the end, this entry will supersede [members.md](members.md).

## The problem

Under load and faults, plain publishers kept their promises in 212 million deliveries. The same runs found eight new bugs in feeds with members, and four were silent losses. Mending case by case had not converged.
The bugs share a cause: the merge in `subscriber/streams/merge/` infers from timing which run of the source, and which life of a topic, a message belongs to.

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

The members in it run the real `Ledger`. The transport is the test's own (`transport.rs`), so **these results say nothing yet about the protocol.** All figures in this section are simulated.

| Check | Size | Result |
|---|---|---|
| Random scenarios, seeds 1,000,000 to 1,099,999, not used in development | 26.3 million deliveries, 1.4 million exact notices and 2.3 million open ones | No rule broken |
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
at the full skew is more than `behind_after`. Scenarios that demand freshness now have round trips shorter than a tick, and most others keep the slow ones. On a slow path the effect is real, so the plan below places new topics with no round trip.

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

## What is not built

- The checksum of a state topic's keys, which would show a wrong load. It belongs to the watcher, which has the keys.
- A message that the full reorder buffer refuses does not hurry its gap, so with `max_age` that topic can wait a window.
- A name that changes between messages and state is two topics, with no order between them.
- Alarms about spares, and a plain publisher that takes a feed's name. Both stay in the core.
- Clock error. In the oracle all clocks agree. The caller must give a `sent_at` that errs old.

## The plan for wiring it in

Paths are in `crates/lineside-proto/src` unless they name a crate. Steps 1 and 2 can land alone. Steps 3 to 6 must land together, because old and new members cannot be mixed.

**1. The wire.** Add these to `wire/`, `docs/protocol/encoding.md`, the dissector and the fuzzers. Format 10 is unreleased, so the pledge may change in place.

| Where | Change |
|---|---|
| Heartbeat section 5, `wire/pledge.rs` | Gains `run`, the spans as differences, `expired`, `forgotten` and `has_whole_state`. Keeps `alive_until` and `level.at`, which are the `Lease`. Loses `missed`, `since` and `kept_since`. Eight spans can take 160 bytes, and a heartbeat has 428, so `Heartbeat::within` must shed the oldest spans, which is safe. A greeting needs only `run` |
| A member's message or change | Begins with `number` and `number − after` as variable-length integers, in place of eight bytes (`member.rs`, and `change.rs` in `lineside-state`) |
| A member's retirement | Becomes the last record of its stream, with a flag for no payload. The catalog's item then only frees the name |
| Catalog | A new section with `forgotten` as a number in the run. Section 1 counts items, and stays |
| Locate | A section with (subscription, uptime) pairs for `Merge::questions`, and one with (stream, above) pairs for `needs_placing` |
| Located | Sections with (subscription, `through`?, `was_level`) and (stream, above, seq, floor) |
| SnapshotOffer | For a member, `since` and `through` are numbers in the run |
| A state stream's listing | A 32-bit sum of the hashes of its keys and values. This can follow later |

**2. The inbox.** Implement `Sink` for a borrow of `Inbox`. `unread_after` must be quick, and `Inbox::oldest` is its start. A merged message needs the feed as its author, and a name for each `TopicKey` until its `Dropped` is read.

| The merge gives | The application gets |
|---|---|
| `NewRun`, `Closed` | `NewEpoch` and `Closed`, with the run as the epoch |
| `Delivered` with no payload | `Retired` |
| A notice for `Unnamed`, `Pattern` or `Feed` | A `Loss` for `>`, once for each range however many subscriptions give it. For a pattern with no wildcard, a `Loss` for that name, or none if it is `Unnamed` and the name is open |
| A range that spans runs | One `Loss` for its last run's part, and `Blackout` for the rest |
| `Unobserved` | `Blackout` |
| `Stalled` | The open `Loss` that a plain stream gets |

While a notice about many topics, an `Overtaken` or a `Started` is unread, those topics are not current (`Desk::view` in the oracle).

**3. The publisher.** A `Ledger` replaces `member::Numbering`, and the members' half of `publisher/watchdog.rs`. `publishing.rs` calls `publish`, `topics.rs` calls `declare` and `forget`, and `window/` calls `expire`.
Two traps are not in the oracle. A pledge must count only what its heartbeat's list counts, so with an unsent backlog use the pledge, lease included, from when the last sent record was taken.
And errors are due at the call, while `lineside/src/publisher/intake.rs` only queues, so the intake needs its own `Ledger` for checking, and `alive` and `skip_to` must queue in order with messages.
Keep the limit of `i64::MAX` on numbers, for Java. Delete `publisher/presence/fellows.rs`.

**4. The subscriber.** `Desk::merger` becomes one `Merge` for each feed. `tests/oracle/transport.rs` is the model to follow.

| Today | Becomes |
|---|---|
| `hear` in `subscriber/members.rs` | `join` and `hear`. Keep a window of (uptime, pledge) for each epoch, to turn a listing's time into `through` |
| `note_member` | `declare` as names arrive, again when `needs_catalog`, and `note_catalog` when the directory has all that a heartbeat counted |
| `read`, from the stream's lag | `note_read`, from `freshness/progress.rs` alone. It must not depend on what subscriptions are owed, which was the cause of two of the eight bugs |
| `Outlet::message` | `record`. On `NotTaken::Full` the stream must not advance, which `stream/delivery.rs` cannot do yet |
| `Outlet::loss` | `note_loss`. A member's stream gives up a message only on a heartbeat's word, which brings `expired`. When its epoch ends, pass `Position::END` and hand over what its reorder buffer has |
| `Outlet::forget`, `Merger::release` | `forget` and `leave` |
| `stream/starts.rs` and `locator.rs`, for members | `questions`, `answer`, `needs_placing` and `place`. A topic whose announcement is heard needs no round trip: place it at its first record, with the announcement's `forgotten` as its floor |
| `note_subscription`, `note_parting` | `subscribe` and `unsubscribe`. A new `Merge` is given every running subscription |
| `remote_epoch/rights.rs` | `set_rights`, only for members whose rights have changed |
| `Merger::lags` | `handed` and `lag`. A feed that `has_closed` is not judged |
| `first_needed` | Stop fetching from a member below `handed`, by placing its stream again. This needs one new call |

Move `spares.rs` and `absentees.rs` out, and delete the rest of `streams/merge/`. `changeover.rs` stays.

**5. State.** Changes go through the merge like messages. In `lineside-state`, a feed's topic is one `Replica`, which keeps changes from `OutOfStep` and joins them at `InStep`. `wants_snapshot` and `offer_snapshot` choose the snapshot,
and `is_unnamed_empty` makes a watch complete. Delete `watch/merge.rs`, `watch/feeds.rs`, `Placing`, and the members' cases in `watch/roster.rs`.

**6. The APIs.** Add `run`, a numbered `retire`, `skip_to`, `resume_after` and `finish` to Rust, C, Python, Java and the command. Opening a member without a run must fail. `replay --onto` must give old recordings a run and feed-wide numbers.
Then rewrite `docs/availability.md`, and give the upgrade steps in the changelog.

**7. The checks.** Run the oracle's `Accounts` over the real protocol in `lineside-state/tests/scenes/members`, in place of the judge that excuses six cases. Port the scripts in `outside/`. Time a member's death at 100,000 messages a second.
