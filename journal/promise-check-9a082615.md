# The promises at 9a082615

An outside test ran clients of the unchanged libraries as separate processes, in network namespaces. The drivers, checkers and scripts are in [outside/finds/core](../outside/finds/core/README.md).
The machine had a load of 70 to 600 on 32 cores, so little here can judge a time. "Held" means in these runs only. The README's known issues break many of those promises.

| Driver | Runs | Deliveries | What it mixed |
|---|---|---|---|
| `fuzz.py` | 20 | 536,000 | Plain publishers, restarts, twins, reused names, rewinds, lists, keys, `peers`, two LANs |
| `fuzz_members.py` | 8 | 284,000 | Members with `max_age`, `peers`, lists and two LANs |
| `fuzz_trains.py` | 34 | 254,000 | Members that retire topics and reuse names. In three early runs its judge kept keys after `unwatch` |
| `fuzz_shapes.py` | 26 seeds | | Members, twins, strays and plain publishers of one name. Only the ending is judged. No desk died |
| `fuzz_load.py` | 4 | 16 million | Two members at 60,000 to 100,000 a second, with `max_age` and `peers`. Nothing was lost |
| `fuzz_lans.py`, `fuzz_lines.py` | 6 each | | Narrow LANs that fail, and lines with delay, jitter and loss |
| `limits.py` | 1 | | Limits, settings, and what goes on the wire |
| `outside/run` | 12 scenes | | Only `desk-moves` passed. Seven broke only `healthy-p99.9` or `poll-late`. Four fell seconds behind on full cores, and were run again on six of their own. `lives-in-cut` then passed, `pub-faults` broke `poll-late` by 8 ms, `multicast-fails` broke `slow-recovery` with 1.1 s, and `deaf-rack` was starved |
| Earlier bugs' scripts | 97 | | 90 behaved on full cores. Four showed their bug there and three could not judge. Those seven behaved on cores of their own |
| `outside/probe` | 33 probes | | 28 passed. Four failed under a load of 600, and passed on cores of their own. `java-closes` fails |

`java-closes` is wrong, and not the bus. It expects the collector to close forgotten publishers, which 1d4371ef took out on purpose. ccf738c0 changed it.

## Broken

| P | By | What held |
|---|---|---|
| 2, 8, 38, 74, 75 | `a-feed-that-begins-again-after-a-rolling-restart-is-dropped`, `a-member-without-its-source-stands-in-for-a-dead-one`, `a-feed-stands-in-for-a-plain-publisher-with-a-slash` | All but one of 544,000 owed numbers of feeds were delivered or named. 356,000 checks of plain freshness held |
| 65, 101, 105 | `a-paused-members-picture-goes-back-beside-a-plain-publisher` | 24,000 pictures in `fuzz_members.py` were exact and never went back |
| 46, 69, 109 | `a-refused-strays-retirement-stands`, `a-refused-strays-number-silences-a-busy-feed` | None of 71,000 plain deliveries under a list was refused |
| 26, 43, 47 | `a-clean-restart-in-a-short-cut-freezes-a-feeds-state`, `a-loading-member-freezes-a-plain-publishers-picture` | 26,000 plain pictures were exact |
| 28, 37, 71 | `a-topic-stays-behind-after-a-move-to-members` | No number came twice or out of order |
| 108 | A rule for `feed` lets in the plain publisher `feed/test`. Seen once | The probe `who-may-publish` |
| 3, 12, 19, 25, 29, 39, 79, 82 | On full cores, much as is known: publishers fell up to 11 s behind. Messages were lost or came from before a subscription, and ends were late. One run ended with 246 untold. The three worst seeds behaved under less load, and the rest were not traced | All 165,000 repairable numbers in `fuzz_members.py` came, and 157 closes succeeded |
| 140 | The scripts above were not among the known issues | |

## Held

| P | Evidence |
|---|---|
| 1, 7, 18, 22, 35, 100 | A million recorded deliveries were whole and in order. Of those, 820,000 were checked to be not too young and in no exact notice. 1,068 `NewEpoch` came once |
| 4, 5, 6, 11, 13, 60, 61 | 337,000 calls of `publish` and `put` succeeded. At 100,000 a second, a desk was 130 ms late at most beside one that was cut off or paused for 4 s |
| 9, 10, 14 | `naks-shared`: 8.4 NAKs for a loss that 96 desks shared. `bad-port`: 1.1 times the feed at the peak. `shared-hosts`: nothing lost |
| 15, 66, 78, 81, 94, 96 | `limits.py`: 363 of 369 repairs were multicast. Beacons, `max_rate`, the wait for a packet, the first port, marks and sizes were as stated |
| 17, 72, 86, 95, 103, 104, 110, 111, 114, 115, 116, 119, 123, 124 | `limits.py`, with a few cases of each. Not every clause was tried |
| 20, 21, 23, 73 | 4,200 rewound messages that did not come were named, leaving out refused topics. The probes `streams-keep-their-order` and `rewind-on-a-shared-stream` |
| 24, 27, 62, 63, 89, 90, 92 | The probes `full-window`, `memory-is-bounded`, `waits-for-its-link` and `close-with-no-address` |
| 30, 44, 45, 48, 49 | 248 `NameConflict` were true, 123,000 changes came in order, and 105,000 checks of fresh state held. The probes `twins-know` and `state-rules` |
| 31, 50, 67 | `recording`, `key-rotation`, `desk-moves` and `publisher-moves` broke no rule but on latency. Desks on two LANs that were paused through a whole rotation lost nothing |
| 32, 33, 34, 40, 76 | The scenes' rules on these notices held, but for a false `Silent` in one that was starved |
| 36, 70, 77 | `Behind` preceded all 146,000 old messages. 180,000 deliveries were within their `max_age`, and no patient subscription got `TooOld` |
| 41, 42, 93 | The probes `copies-keep-to-the-budget` and `behind-nat`. With `peers`, a restart was found in 0.3 s |
| 51, 52, 53, 57, 64, 112 | The probes `buses-stay-apart`, `spoilt-datagrams` and `ordinary-user`. Refusals and another format were logged. Their counters were not read |
| 54, 55, 56, 91, 118 | The probes `python-*` and `one-batch-a-frame`, and every C client here. Bad arguments in C were not tried |
| 58, 120, 121, 122, 127, 128, 129, 130 | The probes `tools-tell-the-truth`, `errors-come-first` and `replay-of-a-stale-screen`, in plain cases only. [Other finds](../outside/finds/tools/README.md) break several |
| 68, 98, 99 | One LAN's fault lost nothing in `fuzz_lans.py` or `lan-a-fails-desks`. Paths were told down in 0.5 s, and up in 0.8 s. The probe `second-lan-comes-late` |
| 83, 84, 85, 102 | 13,000 `Retired` were true. The probes `topics-retire`, `retired-unseen` and `hung-application` |

## Not tested

16, 59, 80, 87, 88, 97, 106, 107, 113, 117, 125, 126 and 131 to 139.

## Leads

- When a list swaps one member for another, a watch can be complete, fresh and empty for about one review. It showed twice in ten tries.
- When the only member that may publish a topic closes, and a refused one runs on, the topic gets no `Behind`.
- Refusing a spare can bring an open `Refused` loss on a new topic that then comes whole.
- Beside twins, one of them cut off, a watch was briefly complete without a topic. That was in `fuzz.py` 912 and 916, with `list=0 wild=1 twins=1 forget=1`.
- A watch with `peers` was not fresh for 1.6 s after a spare restarted, in `fuzz_trains.py` 15 and 19.
- A starved desk with `max_age` got five open `TooOld` notices a second for a feed's new topic, and no exact one.
- In `fuzz_members.py` 902, a topic was `Current` for 0.1 s while 0.8 s late, as a list let a member in. The check at a3cc20fb saw that too. A scene with a quiet topic did not repeat it.
- In `fuzz_trains.py` 25, number 1 of a topic first came 9 s late in a restarted member's backlog, and one desk was told nothing of it.
