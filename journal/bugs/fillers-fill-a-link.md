# Behind a deep queue, a desk's backlog costs its healthy neighbours messages

Status: fixed

**Found by:** the swarm (`held` 93057), in the simulator.

**How it showed.** 45 desks with small holds shared a link with a tenth to spare and a queue of 0.7 s. Eight came back from a long cut, and the rest lost 80,000 to 420,000 messages, in 8 draws of 8.

**Cause.** Counted by kind of packet:

1. A backlog that was expiring probed for a small MTU again and again. The fillers took 28% of the link, and 40% of another as a feed began, when quick lanes had filled it with short packets.
2. The queue that this kept full passed for a path whose delay swings, so each lease got a floor of twice the feed.
3. A queue too long for a swing was noticed only a queue's length later.

**Fix.** On a narrow path each probe that passes needs another lost answer before the next, and behind a queue the first waits half a second. A swing must fall as well as rise, and one late packet ends it.
On the longest blocks a vote of strain stands for longer, since each change draws a welcome.

**Test.** `a_deep_queue_and_small_holds_never_cost_a_bystander_anything`, 35 draws.

**Cost.** A tunnel behind a queue is found up to 0.4 s later. A path whose delay swings gets its floor half a swing later.

**Result.** Simulated, with this and the mends that came with it, on 210 fresh worlds: 35 each of `narrow`, `harsh`, `held` and `site` from seed 4410000, and 70 racks with a sick or deaf desk.
A desk with no fault loses messages in 4, where it did in 11, and is over 250 ms late in 51, where it was in 61. One with a fault loses what could have been saved in 9, as before.

**Attacked by someone else:** Real processes, once each, behind queues of 200 and 300 ms (`rack-1.3x-deep-hopeless`, `tight-small-holds`). Healthy desks lost nothing, and waited up to 92 and 153 ms ([runs](../outside-runs.md)).
