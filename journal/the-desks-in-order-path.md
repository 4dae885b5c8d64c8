# The desk's path for a packet that is next in order

## The problem, and the limit

A full desk spent 390 to 530 ns a delivery in the bus's own code, at 51845137 on a quiet machine. A bare receiver of the same packets takes about 330 in all. The aim was 0.75 of that cost, and the hope was half.
No change could alter which packets go when, or any verdict.

A rough limit is 100 ns. A delivery needs one decoding (about 120 instructions), one step of its stream and the inbox (150), its names and age (150), and a quarter of a packet's lane, path and copy (250).
That is 700 instructions. The desk ran about 2,100, and spent much of its time waiting for memory.

## How it was measured

The machine's other cores were full of compilers and simulations. **One build's cost varied from 510 to 890 ns between runs,** with the load on a core's other thread and on the shared cache. So builds were compared in three ways, each of which gives them the same weather.

| Bed | What it is |
|---|---|
| Replay | One desk's datagrams, captured from 8 publishers on the fake clock with 1% loss. Builds replay them by turns of 20 ms on one core, with 64 KiB evicted at each wake-up. A digest of all events and requests must agree. Callgrind counts instructions |
| One host | Real. A C desk of 281 topics for each library, all on one host of a lab run with 1% loss. They swap cores every 50 ms. The figure is all user time, which includes about 25 ns of the program's own |
| Two labs | Real. Two labs run at once, and their full desks swap two cores every 50 ms |

The real workload is a fifth of `peak.toml`: 7 publishers of 352 topics at 525,000 messages a second, one of 8 topics at 7,500, Zipf 0.8, and 205 groups. One desk has 292 topics and another 24, and each loses 1% both ways.
The full desk gets 410,000 deliveries in 112,000 packets a second.

```sh
sudo lineside-lab run WORKLOAD --pin-desks &                   # 9 s
sleep 4.5; perf record -e cpu-clock -F 9973 -C DESKS_CORE -- sleep 4
```

Each sample was placed with `llvm-symbolizer`, by its innermost frame in this project, since `Batch` is inlined into the lab. "The bus's own code" is all of `crates/`, and the C library but for the clock.

## Where the time went

The first real profile had 810 ns, in a slow spell.

| Part | ns | Why |
|---|---|---|
| Streams, the directory and the inbox | 143 | 90 were misses on the stream and on the topic's entry |
| The copy into parity's ring | about 100 | Stores leave in order, so what followed the copy waited for its cold lines |
| The lane, and judging the path | about 150 | Three searches for the lane, and arithmetic on `Duration` |
| Parsing, and sorting by kind | about 100 | Each record was decoded twice, and a `Body` of some hundreds of bytes was moved |
| Names and ages | 71 | 41 were misses on the name |
| The driver | about 55 | |
| Over a hundred other functions | about 190 | Reviews, heartbeats, NAKs and the hold. Few are over 5 ns |

## What each change gains

Each ratio is to the code before all of them, in the cold replay, unless it says otherwise.

| Change | Gain |
|---|---|
| Compile the path a second time for live data, with a parser of its own | About 0.9 (four runs, not yet by turns) |
| Prefetch the lane, streams and ring while the packet is checked, and names as events are lent | 0.79 to 0.82 with the above. The three were too noisy to tell apart |
| Decode each record once, and give the next whole message a short path | A further 3%, and 170 instructions |
| Times in one word (`Nanos`), numbers read by the word, and a table of guesses for lanes | A further 5 to 8%, and 190 instructions. **0.70** in all |
| Show a packet to its lane before its streams, so that those have longer to arrive | A further 3% in the replay, and 1% on one host |
| With several sockets: count a buffer's references once a turn, and prefetch the datagram | 3 to 5% on one host (four runs) |

Both copies of the path are compiled from one source, so they cannot differ. The three short paths that are new code each have a property test against the full one: live data, numbers, and a stream's next message.
Seeded simulations of the full desk, `untidy-network`, `stalling-fabric-small` and `bad-day` gave the same reports after the first four changes, and the first three did after the fifth.

The one `unsafe` prefetch moved to a crate of its own, `lineside-prefetch`, so that the protocol can use it and still forbid `unsafe`. It costs 8 bytes for each name, and 128 for each set of lanes.

## The result

**The aim was met, and then lost.** The first five changes brought the desk to 0.73. Desks then began to [spread their groups over several sockets](a-stall-costs-its-length.md), which shortens a freeze, and that cost nearly all of the gain.

Two labs, in ns a delivery. Each row is one run beside 51845137, whose figure is first. Nothing was lost.

| Code | The bus's own | Ratio | The kernel | The whole desk |
|---|---|---|---|---|
| Before this work, at 8dc3eda5 | 531, 514 | 0.97 | 473, 473 | 1,118, 1,098 |
| The first five changes, with one socket | 594, 431 | **0.73** | 561, 579 | 1,284, 1,132 |
| With several sockets too | 588, 553 | 0.94 | 494, 605 | 1,208, 1,293 |
| All changes, on 968b733a | 541, 511 | **0.94** | 468, 595 | 1,125, 1,224 |
| … | 669, 625 | **0.93** | 599, 763 | 1,408, 1,535 |
| … | 551, 527 | **0.96** | 496, 626 | 1,163, 1,274 |
| All changes, on 20b44942, which has the new rates of catch-up | 592, 568 | **0.96** | 524, 641 | 1,245, 1,344 |
| … | 498, 510 | **1.02** | 462, 604 | 1,068, 1,230 |
| … | 656, 616 | **0.94** | 575, 712 | 1,362, 1,473 |

So the whole desk now costs 1.08 to 1.15 times what it did. In the last row all four desks froze, for 0.2 s at 51845137 and 0.4 s with the new code. Their publishers shared cores on a busy machine, and it was not traced. The last change does not show here. On one host the first five gave 0.77 and 0.78, and with four sockets 0.87 to 0.94.

Run one after the other with `--pin-desks`, on nine cores, 51845137 took 623, 627 and 516 ns. The code on 968b733a took 514, 592 and 568, and 8dc3eda5 took 557.
In the first pair both runs were late. 51845137 had a p99.9 of 982 ms, and the new code had a freeze of 0.8 s at both desks as it started. The machine was overloaded, and neither was traced.

## What failed

- **A prefetch that misses the TLB blocks,** in this virtual machine: samples land just after it. So prefetching a packet's slot in its lane gained nothing, and was taken out.
- Prefetching the ring 3 KiB ahead was no better than prefetching the packet's own room.
- With several sockets, copying payloads in place of lending buffers moved 15 to 25 ns from the kernel to the desk. Turning trains off saved 15 to 20 ns of the kernel's, but trains are worth far more with a real card.
  The commit "Try four ways to make a desk with several sockets cheaper" has these trials.
- Prefetching all datagrams of a read at once was 3% worse than prefetching each in its turn (two runs).
- Building an inbox entry in place, by `extend`, was not inlined, and cost more than the copy.

**Wrong guesses.** We took the misses for the whole story. Once they were hidden, the count of instructions mattered as much, since a core's other thread was always busy. And we blamed atomic counts for the cost of several sockets, when they were a fifth of it.

## What stands in the way

- **Several sockets.** On one host, with nine of them, a desk took 464 ns of user time and 418 of the kernel's, against 395 and 370 with one. Each read brings few datagrams, and each socket's buffers are cold.
  Reading all sockets into one buffer might win back half. It was not built. Fewer sockets would cost less, and would last for a shorter stall.
- **The long tail.** A third of the time is in functions under 4 ns each, which run cold after each wake-up. Only fewer wake-ups would cure that, at a cost in delay.
- **Pages.** With glibc's heap on huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, and large thresholds) the cold replay was 12% quicker. A library cannot choose that for its program.
- **Judging the path** takes about 1,000 instructions a packet. To sample it, or to do it once for a publisher's burst, would change verdicts.
