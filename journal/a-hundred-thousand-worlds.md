# The members' last wrong answers, and a search of 100,000 worlds

This follows [the oracle over the protocol](the-oracle-over-the-protocol.md). Figures are simulated unless they say otherwise.

## The problem

A live map was told `Removed` for a living topic, a member with fewer rights gave older messages, and notices were repeated. The judge excused some of that.
Only 7,300 fresh worlds had run on recent builds, and seven failures of an older build had never been traced.

## Making a world cheaper

The profile is flat, and an earlier entry concluded that nothing could be saved. That was a wrong guess: the profile was flat because nothing was inlined.

| Build | Core-seconds for a world (16 worlds, one run each, on loaded cores) |
|---|---|
| `--profile quick`, which is incremental and has no LTO | 0.70 |
| `--release` with `-Ctarget-cpu=native` | 0.15 |

The harness is unchanged. A long search should use the second: `MEMBER_SEEDS=A..B cargo test --release -p lineside-state --test scenes worlds::`.

## What was wrong in the bus

A third kind of world cuts desks off in one direction, and a host that cannot send joins no group. Three new rules look for a repeated open notice, a member's life that is announced after its successor, and a `Removed` that no ended train explains.

| Fault | Found by | Cause and fix |
|---|---|---|
| **`Removed` for a living topic** | Real processes, and then 3 of 200 one-way worlds | An empty topic was removed once no live member was known to have it open. Its changes could still be unfetched, or the one live member's name for it lost. It now takes a live member whose names are all known, and a cursor that is 250 ms later |
| **A renewed subscription's backlog skipped silently** | 2 of about 100,000 worlds, once the judge stopped excusing the time after `Closed` | The merge had never been given the first subscription, or had thought the feed over. That one now gets its notice for `>` |
| **A new topic's first message skipped at a renewal** | 1 world | Its name was 10 ms late, so it opened at the new subscription's start. A renewal with the same pattern now starts at the old one's cursor |
| **A known topic's short rewind was named only by `>`** | Reading the judge's allowance | Each known topic gets its own `Overtaken`, less what it has had |
| `Current` in a backlog, ahead of an unread notice, or at the end of a run that was given up | 4 worlds | Three separate ways for a lag to ignore what was unread or only named |
| Messages from before a subscription | 1 of 200 worlds with the rule on | Five causes: a member with fewer rights was not asked, nor one that woke after a window, nor one that was silent while a hung one still seemed level (real). A record could also beat the answer, and an ended subscription left its unconfirmed start to the next |
| An open notice up to a window late | 1 world | The window counted from when the desk met the feed |
| Repeated open notices | About 1 in 20 worlds | Each cursor had its own alarm. The feed now remembers which notices stand |
| A closed life announced after its successor | 1 to 2 in 200 one-way worlds | Whether it had missed its turn was not decided again once it had closed |

A member with fewer rights answers only for the topics that it has declared, and never moves a cursor into another run. Letting it start the subscription would let it hide messages on topics that it may not publish.

**The end of a run and a cut-off member.** Waiting a whole window for it froze every feed that comes back from an outage with one member missing, which an existing test forbids. The next run now waits until a window after the old one last advanced. The rest is a known issue.

**`replay --onto`.** The listed fault, a standby's older value that is live during a pause, did not show in 60 random histories or in two written for it: a stalled publisher makes no key of its topic live.
A fix that had been written for it was dropped. But the new test watches every moment, and 20 of the 60 had an older value live for the replay's first half second, with or without ages. A publisher is now stale until its rivals have their state.

## What was wrong in the judges

- **The test's member lied.** One that jumped and then finished its run claimed to have read what it had passed over. That looks exactly like a silent gap, and may explain some of the seven old failures. Nothing can show that now.
- An open notice that ends a run did not count as told, so a later `Overtaken` seemed false (5 of 37,000 worlds).
- The outside judge did not take an open notice as lifted by an exact one or by `Back`. That was the `star-again` and `open-again` of the one real run that was traced.

## What the judge still allows

Eleven allowances were switched off in turn. Three then broke no world in 1,400, and are gone. One went with a fix of the bus. What is left restates the documents.

| The judge allows | Where it is promised |
|---|---|
| Messages after `unsubscribe` that a waiting `Loss` or `Retired` follows, with no `Behind` | [Promises](../docs/promises.md), 2, and the freshness of a dropped topic |
| No freshness before a run is announced, and `Behind` for `>` in place of a topic that is unknown or under 35 ms old | Promises: a topic that no publisher is known to have, and the 25 ms of slack |
| An `Overtaken` that spans delivered messages, in a rewind past the window | Promises, 1 |
| A start that is early by a member's skew and its `alive_within` | [Availability](../docs/availability.md#limits): it starts where a member says that the source was |
| A watch that names nobody is complete without a feed that it has not met | Promises: `Synced` names the publishers that it covers |
| A topic that the desk's own list refuses is removed, or missing | [Security](../docs/security.md#who-may-publish-what) |
| An open notice from number 1 stands for earlier runs, and an `Overtaken` may lie below an open notice | Availability. **Both were written down only now.** The desk may not know those runs, and cannot go back behind a notice that ended one |

Exact notices for `>` are still held to no order, since an application cannot tell whose they are.

## The search

Every world had a fresh seed, from 30,000,000 on. Each build ran until the next replaced it.

| Build | Worlds | Broke a rule |
|---|---|---|
| 6f2abfd8, with the earlier judge and no one-way worlds | 37,000 | 8, none of them a silent gap |
| Four drafts of a3cbc6d5 | 33,000 | 57, most of them by the new rule on repeated notices |
| a3cbc6d5, before it was rebased | 25,000 | 5 |
| Six drafts of c41f6277 | 31,000 | 19, of which 9 came from a rule that was made stricter before the bus was |
| c41f6277 | 1,000 | 1 |

Every report of a silent gap was traced, and so was every failure that a later build repeated. Two worlds still fail, and both are [known issues](../docs/known-issues.md): 30,112,562 and 30,127,694.
**The target of 100,000 clean worlds on one build is not met,** and the last builds still gave a failure in every two or three thousand, of which about half were the judge's.

## Killing a member

`cargo bench -p lineside --bench members`, with `AWAIT_SPARE=none,kill,kill,kill`: real processes at 100,000 messages a second, on four cores, with the `quick` profile of c41f6277. Each run has six kills.

| Skew | Other work on those cores | Worst delay in each kill | Lost or repeated |
|---|---|---|---|
| None | Little | 3.8 to 13.5 ms | Nothing |
| 40 ms | Little | 44 to 56 ms when the leader dies, and 4 to 6 ms otherwise | Nothing |
| None | A test suite | 8 to 76 ms | Nothing |
| None, and 40 ms (three runs) | A test suite, which took most of them | 0.02 to 15 s. Two of the runs were 0.2 to 0.8 s late before any kill | Two runs lost messages, with notices |

The last row shows a bus without enough CPU, and says nothing of failover.
