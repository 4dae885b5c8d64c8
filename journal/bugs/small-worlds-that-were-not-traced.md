# Small worlds that fail, and were not traced

Status: open

**Found by:** the swarm and the random model, [on fresh seeds](../swarm.md#fresh-seeds-on-wire-format-6). All is simulated, and every loss had its notice. No mend was tried.

| Seed | Window | What happens | Conditions | Draws of 20 that fail, on a47d0b2 |
|---|---|---|---|---|
| 1073000001019792 | 0.5 s | Desks with no fault lose | They start without multicast, and the delay steps | 20 |
| 71000002024843 | 1 s | The same | 57 subscribers without multicast are [over the budget](peers-near-the-budget.md) | 8 |
| 1073000001004838 | 1 s | The same | The delay steps while a publisher keeps restarting | 1 |
| 73000000012563 | 1 s | Loss that could have been saved | A switch forgets, and some desks are slow | 20 |
| 73000000045503, 73000000041581, 71000002027265, 73000000002457, 1073000001025411 | 0.5 or 1 s | The same | A switch forgets, and the delay steps | 20, 10, 8, 2 and 19 |
| 1073000001003365, 71000002044473 | 1 s | The same | A publisher pauses, and [the delay steps](a-longer-path-passes-for-a-queue.md) | 20 and 9 |
| 1073000001001259 | 2 s | The same | Late starts through 90% loss, with a switch that forgets | Not counted |
| 1071000003014717 | 1 s | The same, on ec06b6e | Large messages through narrow, lossy links | 0 |
| 73000000041539 | 1 s | `Behind` stands for 1.1 s with nothing late | Lives of 3 ms, through 5% loss at both ends | 1 |

The random model (`MODEL_SEEDS`) has two more. In 73004785 a desk loses two messages that it had time to fetch. In 73005422 a slow desk rewinds by 1 s, and also gets messages that are 0.45 s older.

**Test.** `nothing_savable_is_lost_when_a_switch_forgets_beside_slow_desks` in `lineside-sim/tests/swarm.rs`, and `a_slow_desks_rewind_reaches_no_further_than_it_asked` in `scenarios/chaos.rs`, are expected to fail.
They stand for the rest, which have no test of their own.

**Attacked by someone else:** not yet
