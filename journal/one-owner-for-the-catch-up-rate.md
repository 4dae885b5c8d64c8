# Overloaded desks, and one owner for the catch-up rate

**The problem.** Three outside scenes failed on real processes, every time. Twelve desks that were overloaded for 3 s never caught up. Twelve slow desks froze six healthy ones on their uplink for 3 to 10 s.
Thirty-two desks that were back from a cut of 6 s lost 60,000 to 99,000 messages, behind a link of twice their feeds.

Each was traced by printing one desk's controller at every step. Real runs had three cores of their own on a full machine, and a build with assertions. **Each figure is of one run** unless it says otherwise.
The trials are in the commit "Try changes to the rates of catch-up".

## An overloaded desk

It used to leave all its lanes and fetch everything, beginning at the rate that it had been reading. It went back only when it was nearly current, or when fetches brought less than it had read *while overloaded*.
Behind a link with under one feed to spare neither ever happens, so the rack stayed collapsed.

Now it leaves as few publishers as it can, and goes back as soon as its core has room. The core only ever lowers its catch-up rate.

| Real | Passing overload: current after | Slow desks: healthy freeze | Slow desks' own loss, of about 1.4 million |
|---|---|---|---|
| Before | Never | 10.0 s, and 15 lost | 20,000 (another time 408,000) |
| Some lanes, and no floors off them | 8.1 s | 0.9 s, 1.6 s | 183,000, 224,000 |
| That, and such a desk fetches at 0.1 if over two ask | Never | 4.6 s | 164,000 |
| Some lanes, and the newest small backlog first | | 0.27 s, 0.16 s | 555,000, 412,000 |
| That, and a crowd's queue is not jitter | 9.5 s, 7.0 s (11.6 s without) | | |
| Nearly what ships | 12.2 s, 9.9 s | 0.3, 0.7, 1.1 and 2.2 s | 105,000 to 243,000 |
| That, and a desk that is short of CPU learns nothing of the path | 9.6, 11.0, 12.6 and 13.7 s | 0.17 to 0.27 s (four runs) | 205,000 to 315,000 |
| That, and it tries its lanes after 1 s with no queue, and not 2 | 7.2 to 11.5 s (six runs) | 0.20 to 0.26 s (six runs), but 0.6 to 1.1 s in three runs on full cores | 115,000 to 322,000 |

- **The unit is a publisher, and not a lane.** A rate belongs to a publisher, and a new map would move streams between lanes that are kept and lanes that are left. With forty publishers the steps are fine enough. With two they are not.
- **Healthy desks froze for a reason that no rate could cure.** A desk that is far behind has room to name only its first few holes, so its backlog passes for a small one. Small backlogs went oldest first, so a healthy desk's fresh holes waited behind all of those for ever.
  To send the newest first cured that, but the small starved relay then lost 0.7 to 1.1 million messages (simulated, three seeds). So fresh holes go first, and the oldest of those.
- **Slow desks took each other's fetches for somebody else's traffic.** While its own rate was low, one saw the queue come and go, and then tolerated 31 ms of the link's 50.
- **A real overloaded desk does not step every 25 ms.** It reads sixteen batches ahead for each that it handles, so its steps took 300 to 560 ms. It passed for a process that runs in fits, which may not share. It also handled 3% of its feed while its queue grew, and five times the feed while that drained.
  So its capacity is the mean of the whole spell. The first version went by each 250 ms, and took its lanes up again at once.
- **The limit of the core could not be deleted.** With the ordinary search alone, a lone desk delivered 17,400 messages a second where it can take 21,000 (simulated). A gentler cut for its own queue was worse, since the next slow start overflowed its socket.
- **A desk that has left lanes must go on asking for congestion mode.** Otherwise publishers went back to small packets, which overloaded it again (simulated).
- **Wrong guess: that an overloaded crowd should hardly fetch.** Fetching is how a desk learns that its overload has ended.

**What it costs.** The topics that a desk leaves begin to expire after about a window, however slight its overload. Before, all topics fell behind together, and on a wide link none expired until `W·r/(r − 1)`.

## The floors

All were switched off together over 294 quick simulated tests of recovery, and the five that this broke were then run with fewer. The whole suite was then run without those that seemed needless.

| Floor | Result |
|---|---|
| A whole feed on leaving the lanes, and what was read before an overflow | Deleted |
| 1.5 for a backlog at the window's edge | Kept. The quick tests passed without it, but three others lost messages after a cut of over a window, or on a very slow path |
| 1.5 for a process that runs in fits | Kept, since a process that runs twice a second could not be shown to do without it. Its tests failed, though for another reason as well |
| The first rate while NAKs are rationed | Deleted |
| A feed's rate for a busy desk that is held up by a gap | Kept. Without it a paused desk had delivered 57,000 of 120,000, against over 85,000. It now also covers a gap that the desk's own socket has dropped |
| What a backlog needs, on a narrow link with room for it | Kept. Three tests lost messages without it |
| The catch-up groups' rate, and 3 on a path that only stalls | Kept. A rack on a stalling path was too slow without either |

Only `subscriber/catch_up/controller.rs` now sets the rate, where five files did. The code for rates has 153 constants, against 158. Five rules have gone: the two floors of an overflow, the floor for rationed NAKs, easing towards what was read, and starting afresh on going back to the lanes.
Going back had three tests, and now has one. Two rules are new: publishers that a desk has kept go first, and repairs give way to a long backlog. So the loops are simpler, but hardly fewer.

## A crowd behind twice its feeds

**The limit.** In feeds, the link carries 2.04. Lanes take 1, and heartbeats and probes about 0.1. The crowd needs 0.615, and headers make that 0.64. So repairs may take 0.3 in all, if the link is never idle. It is idle for 3%, which leaves 0.24.

**Wrong guess: that the feeds shared the link unevenly.** Their backlogs stayed within 4% of each other until the last second. All four got 0.51, because repairs took 0.33 on the lanes, and more on the catch-up groups.

| Real, each added to those above it | Lost by the crowd | Why |
|---|---|---|
| Before | 70,000, 67,000 | |
| Desks behind a crowd's queue back off, and the lanes' share is not raised | 6,500, 10,700 | A queue of 20 ms is under eight packets of a thin feed, so desks took their path for clear, and each loss had its own unicast repair |
| A crowd's lasting queue is not jitter | 12,900, 22,900 | No gain here, but the link stopped overflowing. Desks had come to tolerate 22 ms of its 50 |
| Catch-up groups get the lanes' share of repair | 0, 1,200, and 3,700 on busy cores | They do not linger, so they had the share of quick lanes, which is 0.4 |
| That share is 0.08 | 0, 0. Current after 9.4 and 9.5 s | |
| Only while holes are long, which is what ships | 0 in seven runs, 2,900 in one, and 12,000 on full cores. Current after 9.6 to 10.4 s | |

The share is lowered only for long holes. The first version counted scattered ones too, and made the small starved relay lose 0.8 to 1.4 million messages in place of 0.01 to 0.8 (simulated, four seeds). What ships lost 0.33 to 0.55 million there.
That is 1.9 million in all against 2.1, but its first seed is far worse, and other changes of the same day are in it.

Tried and not kept:

| Trial | Result |
|---|---|
| Each feed's rate in proportion to its backlog | 33,000 lost, against 13,000 to 23,000. With a lower share, 12,000 against 18,000. That is no clear gain for one more loop |
| A longer backoff on catch-up groups, a smaller gain, gentler cuts, or wider spaces between them | Current after 9.0 to 9.3 s, as without (simulated, two seeds each) |

## A machine whose host steals most of its time

On many machines, the worst desks shared a host that stole 73% of their time, and fell a window behind. We guessed that stalls slow their catch-up for nothing, and tried skipping silent steps, ignoring round trips that stalls have lengthened,
and keeping an unused rate. None gained in two simulated copies (three seeds each). The copies did not show slow catch-up at all: rates were 0.5 to 3. A real copy with stopped processes sent two to four feeds, and its link dropped half.
The real machine was 6% idle, and its switch waited for a core for 81% of the time, so it may have had no room. **This is not traced.** It needs a desk's controller printed on such a machine.

## Notices that came early

An overloaded desk may give up its backlog after a whole window of losses. It counted that window with no margin, though its application may have had the first notice late, and it now waits 250 ms more. That fits the one case that we saw, but is not proven.
With a window under 4 s it could also go on giving up after a longer pause than the promise allows, and no longer does.

## What stands in the way

- [`publish` can still wait for catch-up](bugs/recovery-holds-up-publish.md) on a core that is nearly full. In one real run, which was too slow even with no fault, the feed passed for a file and catch-up had 45% of the packets.
  The test of whether a feed would fit counts packets, and leaves out the time spent reading requests. That is the next thing to try.
- After a passing overload, the rack is sent about 6 s of feed for a gap of 2.5 s. Its desks are short of CPU by different amounts, leave the catch-up groups, and go back for what they missed.
- Reading ahead can take nearly all of an overloaded desk's core, so it delivers almost nothing until it leaves lanes.
- The crowd has nothing to spare, and loses messages in some runs.
