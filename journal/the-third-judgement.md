# The new recovery, judged a third time

It may replace that of f6e956b (*old*) only when it is at least as safe, and it had been [held back twice](judging-the-new-recovery.md). This was judged by someone who wrote none of it, but for one mend below.
Everything is simulated, with one seed for each workload.

## The verdict

**At 5d23b863 it is at least as safe overall, and loses far less.** It is worse for healthy desks' loss in one workload of thirty, and freezes them for longer in nine.
That says nothing of real processes or of full size, and [some tests](changed-tests.md#the-new-recovery-read-again) that passed are now expected failures.

| Old; new | Fifteen fresh workloads | The fifteen of before |
|---|---|---|
| Workloads in which a desk with no fault loses | 4; 0 | 6; 1 |
| Messages lost at such desks | 1,558,859; 0 | 25,190; 413 |
| Lost, though they could have been saved | 1,816,489; 6,031 | 897,254; 653,869 |
| Lost in all, or still overdue at the end | 3,947,927; 508,999 | 2,883,160; 1,787,634 |
| Violations | 0; 0 | 14; **91** |
| Workloads in which a desk with no fault freezes for over a second | 6; **7** | 9; 8 |

## The fresh workloads

They were written before any was run, and none was changed or dropped. The recovery's authors heard nothing of them until the verdict.
`git log -- workloads/held-out` finds them. They also ran at 4b41fbdc, and after the merge at 9f908d03: both times with no violation and no loss at such desks, and with 511,679 and 551,531 lost in all.

| Old; new | Lost with no fault | Lost in all | Longest freeze after the start, ms |
|---|---|---|---|
| `back-data-hall` | 27,467; 0 | 27,467; 5 | for good; 5,821 |
| `back-depot-dsl` | 224; 0 | 49,437; 3,976 | for good; 7,548 |
| `five-percent-and-a-cut` | 0; 0 | 0; 0 | 70; **317** |
| `five-percent-two-feeds` | 0; 0 | 0; 0 | 54; **88** |
| `hopeless-duplex` | 0; 0 | 104,386; 64,166 | 290; **1,654** |
| `hopeless-wall` | 0; 0 | 544,962; 440,108 | 6,303; 2,082 |
| `mix-shift-change` | 0; 0 | 0; 0 | 319; 149 |
| `mix-storm-night` | 0; 0 | 0; **710** | 2,821; **4,889** |
| `policer-carrier` | 18,061; 0 | 478,569; 0 | for good; 5,629 |
| `policer-hosted-feeds` | 1,513,107; 0 | 2,742,654; 0 | for good; 1,042 |
| `policer-shallow-switch` | 0; 0 | 0; 0 | 691; 223 |
| `route-narrower-backup` | 0; 0 | 452; 34 | 84; 55 |
| `route-standby-centre` | 0; 0 | 0; 0 | 137; 102 |
| `ticks-gps-second` | 0; 0 | 0; 0 | 369; **408** |
| `ticks-interlockings` | 0; 0 | 0; 0 | 380; 305 |

## What is worse in the older set

**Publishers behind a policer, with a thin way back and a crowd that is cut off.** Desks with no fault lose 413, and old's lose 13. A backlog of 110,000 is unpaid when the feeds stop.
They had lost 8,626, and a log of every fetch showed why. After the cut all desks fetched their chance losses, where they had sent NAKs. Unicast was then divided among 200, which left each
less than its own 3% of loss added, so small debts grew for a whole window. [The mends](unproven-speeds.md) took it to 1,358 at 526cce68, and then to 413.

**The violations** are in the same two workloads as old's, and every example is at a hopeless desk.

- 54 are late notices after a publisher's pause, where old has 7. They had been 0.9 s later than old's, by [a fault that is mended](bugs/late-notice-behind-a-deep-queue.md#after-a-publishers-pause). The first now comes when old's does.
- 37 are notices that had not come when the run ended, where old has 7. All of them, and old's, vanish if the run goes on for 6 s more with the feeds idle.

**Freezes** are longer with slow ticks (343 ms; 1,270), a short queue (219; 463), a route that flaps (319; 426) and one that grows (152; 167).

## Wrong guesses

- That the late notices came of the hopeless port. All were of messages that fell due in one pause of one publisher.
- That "lost in all" is loss. It also counts a backlog that is unpaid when the feeds stop: at 526cce68 that was 200,000 of one workload's 232,685.
