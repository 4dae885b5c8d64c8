# A floor for catch-up

**The problem.** Behind a queue of three packets, three publishers' bursts overflow a link that is only 70% full. Desks cut their speed for that loss, and fetched at 0.55 of the feed where the link had room for 1.3 and the deadline needed 0.7. They had no fault, and lost messages.

**What was chosen.** If late packets show a link with room, and the debt can be paid in time within 0.8 of that room, the speed stays at what would pay it with a quarter of the window to spare. Heavy loss lifts the floor.
It replaces the rule by which such a desk [let the lanes' bursts stand](jitter-or-queue.md).

Messages lost by desks with no fault, over all draws (simulated):

| | Cut of 2 s, window of 3 (16 draws) | Cut of 8 s, window of 10 (4 draws) | Bystanders' longest freeze |
|---|---|---|---|
| Letting bursts stand | 197,220, in all 16 | 168,270 | 152 ms |
| 0.7 of the room, 0.15 of the window spare | 4,826, in 10 | 49,102 | 280 ms |
| **0.8, and 0.25** | 1,424, in 5 | 21,579 | 442 ms |
| All of it, and 0.2 | 13,312, in 10 | 39,275 | 2,023 ms |

**Cost.** That freeze. `savable/half-full-ticks` still loses nothing in four draws, but is current after 9.6 s where it took 8.3, which leaves little slack.

**Test.** `a_site_behind_a_short_queue_saves_nearly_all_of_a_cut_of_its_publishers`.

## Tried beside it, and left out

All figures are simulated.

- **No floor while a publisher sends the backlog of a stop.** That was a wrong guess, made on one draw of one test. Beside a publisher that runs in fits, desks then lost messages in 6 seeds of 24, and with the floor in none.
- **No minority holds back the backlog of a stop.** After a pause of 7 s, wide desks are current in 1.9 s and not 13. But the two narrow desks, which lost nothing, then lose 9,600 messages a run though nothing crashes. With twice today's limit it is 6.2 s, and they lose in two runs of four.
- **Copies with no trial, which go on through delay that shows no link, and jitter believed at once.** Desks without multicast lose 7,000 messages of a publisher that crashes after a second, and not 24,700. The rest is what they missed before they found it, and fetch at a tenth of the feed. It was not run against the tests of tight links.
- **Brief caution after brief trouble** (a1b740eb). It shortens the median freeze from 620 to 570 ms in `strained/parting` (24 seeds), and from 371 to 346 ms for two hundred thin desks (12). It saves no message, and adds two constants.
- **A wider gap by chance on busy feeds** (2f667dc5) and **arrival times in the simulator** (9db83fd2) change nothing in those two worlds, which have neither busy feeds nor busy desks. So they are still unjudged.

What `two_hundred_desks_whose_thin_streams_fill_two_thirds_…` counts as lost was all delivered. Eight messages were over 250 ms late as the feed stopped, which the judge counts as a backlog that would never have been paid. That happens in one seed of twelve.
