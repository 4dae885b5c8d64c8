# The promises at a3cc20fb

An outside test ran clients of the unchanged C library as separate processes, in network namespaces. The drivers, checkers and scripts are in [outside/finds/core](../outside/finds/core/README.md).

| Driver | Runs | Deliveries | What it mixed |
|---|---|---|---|
| `fuzz.py` | 24, with 721 faults | 0.7 million | Plain publishers, restarts, twins, reused names, rewinds. Six had lines that reorder, and six a LAN that lags by 0.7 s |
| `fuzz_members.py` | 22, with 529 faults | 0.9 million | Members with `max_age`, `peers` and `publishers_file`. One member had a fault at a time |
| `fuzz_lines.py` | 26 | 3.1 million | Delay to 60 ms, jitter to 40 ms, loss to 5%, cuts and pauses to 4 s |
| `fuzz_lans.py` | 15 | 2.3 million | Two links of 5 to 200 Mbit/s, `max_rate`, and seven faults of one LAN |
| `fuzz_load.py` | 13 | 23 million | Members at 400 to 200,000 messages a second |

The last three check each message as it comes, and keep only totals. Four early runs of members starved each other, and are left out. In the first runs on lines the checker misread loss notices, so four of them say nothing about order.
"Held" means in these runs only. The README's known issues break many of those promises.

## Broken

| P | By | What held |
|---|---|---|
| 2, 19 | `a-members-skip-hides-a-subscriptions-first-message` | 902,000 owed numbers of feeds were delivered or named. So were all 62,000 plain messages that did not come, leaving out rewinds and refused topics |
| 38, 74, 109, 69 | `a-member-vouches-for-a-topic-that-it-may-not-publish`, `a-refused-strays-number-silences-its-feed` | 577,000 checks of plain freshness. None of 73,000 plain deliveries under a list was refused |
| 68, 99, 62, 63 | `a-dead-quick-lan-costs-a-files-messages`, `a-stuck-lan-stops-the-healthy-one` | Nothing was lost while either link could carry the load |
| 71, 12, 73 | `a-renewed-subscription-waits-for-a-dead-member`, `a-spares-cut-brings-a-loss-on-a-dropped-topic` | No number came twice or out of order. Every spare was back in the end |
| 77, 21 | `max-age-takes-a-feeds-earlier-patient-message` | No patient subscription of a seeded run got `TooOld` |
| 3, 39, 16 | Five runs on busy cores lost messages, with notices, as is known. One was a desk with `peers` that was cut off for 4 s at 100,000 a second | No other run on lines lost any. Two members at 150,000 a second lost nothing on four cores. The full size was not tried |
| 36, 37 | Seen once each, and not repeated: a feed's topic was `Current` for 0.1 s while 0.5 s late, as a list let a member in; a topic that had been refused stayed `Behind` | `Behind` preceded all 148,000 old messages |
| 140 | The scripts above were not among the known issues | |

## Held

| P | Evidence |
|---|---|
| 1, 7, 8, 17, 18, 22, 23, 28, 35, 72 | 1.6 million recorded deliveries were whole, in order, not too young and in no exact notice. Plain ones were of their epoch, and 964 `NewEpoch` came once. Limits and bad patterns were not tried |
| 20 | 7,000 rewound messages that did not come were named. Four were not, in a run with short lingers, after their publisher had closed. Nine deliveries were from beyond the window |
| 4, 25, 26, 40, 100 | Desks, with `peers` or whose multicast was cut too, were current in the end. The bounds on time were not measured |
| 5, 6, 11, 13, 60, 61 | 434,000 calls of `publish` and `put` succeeded. Beside desks with faults, all but 131 of 681,000 numbers were told within 0.5 s. Those were in one run, on busy cores |
| 29, 30, 79, 82, 83 | 117 closes succeeded. 532 `Closed`, 129 `NameConflict` and 5,983 `Retired` were true, and 1,877 `Removed` followed their deletes |
| 43 to 48, 101, 105 | 112,000 pictures were exact, 272,000 changes came in order, and 64,000 live values were fresh |
| 70 | 447,000 deliveries were within their `max_age` |
| 50 | Runs with a key had no breach of their own. It was not rotated |

## Not tested

These were exercised with no rule of their own: 32 to 34, 49, 54, 55, 75, 76, 78, 81, 84, 85, 89, 90, 93, 98, 102, 104 and 108.

These were not tried: 9, 10, 14, 15, 24, 27, 31, 41, 42, 51 to 53, 56 to 59, 64 to 67, 80, 86 to 88, 91, 92, 94 to 97, 103, 106, 107, and 110 to 139.

## Leads

- Spares that wake after 8 s made a healthy desk 0.6 to 1.2 s late in five runs, such as `fuzz_load.py rate=400 delay=10 megabits=10 desk=none member=pause member_for=8 feeds=4`. With that desk alone on the bus it was 0.3 s at most.
- Ten feeds of two members with 2,000 topics in all nearly filled four cores at 40,000 messages a second, and fell seconds behind before any fault.
- After the quicker LAN died under a bulk load, a desk got a sixth of what the other could carry for a whole window.
- A member that a list lets in again can bring a `Refused` loss for a number from before the subscription.
- When the only member that may publish a topic closes, and a refused one runs on, the topic gets no `Behind` and the feed no `Closed`.
- In one plain run on two LANs, desks still lacked a publisher's backlog 2.5 s after its cut ended, when it was killed. The cores were busy.
