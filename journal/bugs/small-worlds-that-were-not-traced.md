# Small worlds that fail, and were not traced

Status: partly fixed

**Found by:** the swarm and the random model, [on fresh seeds](../swarm.md#fresh-seeds-on-wire-format-6). All is simulated, and every loss had its notice.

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
| 170407400015056 | 1 s | An open notice for a publisher that lives, on a2835e8 | 26 desks without multicast want several times the budget | Not counted |
| 170407400032976, 1170407400007175 | 2 s | Loss that could have been saved, on a2835e8 | Not looked at | Not counted |
| 73000000041539 | 1 s | `Behind` stands for 1.1 s with nothing late | Lives of 3 ms, through 5% loss at both ends | 1 |

The random model (`MODEL_SEEDS`) has two more. In 73004785 a desk loses two messages that it had time to fetch. In 73005422 a slow desk rewinds by 1 s, and also gets messages that are 0.45 s older. That one is [traced and fixed](../exactly-what-was-asked-for.md).

**Fix.** Most of those whose delay steps were [a lease that climbed too slowly](a-lease-climbs-too-slowly-for-a-short-window.md). Of 20 draws, 1073000001019792, 73000000045503 and 73000000041581 now fail none, and 71000002027265 one.

**Left.** 73000000012563, 1073000001003365, 1073000001025411, 1073000001001259 and 71000002024843 still fail 20, 19, 17, 10 and 7. The others were not run again, but for 71000002044473, which already passed.

**Tried.** In 73000000012563 the crowd's shadows go at the speed of the slow desks, and then wait for their pleas. With no right of way at all, or at the quickest member's speed, it lost a third as much, and still failed 10 and 11 draws of 12.
The quickest member's speed left 1 draw in 12 of 1073000001025411 and of 1073000001001259. But it floods the slower members' links: [a site](a-site-lags-after-its-publishers-are-cut-off.md) then lost messages in 12 draws of 12. Neither was kept.

**Test.** `nothing_savable_is_lost_when_a_switch_forgets_beside_slow_desks` in `lineside-sim/tests/swarm.rs` has 73000000012563. It is cured, and not by luck: of 100 draws all fail at f6e956b, and none at afc881f2. Which change cured it was not traced.
The rest have no test.

**Attacked by someone else:** not yet
