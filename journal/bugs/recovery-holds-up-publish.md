# Desks' requests and catch-up hold up `publish`

Status: partly fixed. The first scene below still shows it on real processes, though less.

**Found by:** outside tests of recovery under overload, on real processes.

**How it showed.** In three ways, each with a publisher whose core was nearly full:

- Sixty desks came back from cuts of 6 s. `publish` then took 99% of the application's time for 9 to 20 s.
- Twenty-four desks lost a tenth of their packets. Their NAKs took the application's core, and healthy desks fell 1 s behind.
- With dearer reads, the same desks filled the publisher's own thread, and the application fell 6 s behind.

**Cause.**

1. A feed counted as too fast for its link or thread if it had been sent at less than its rate, even where catch-up was the reason. After a quarter of a window it passed for a file, and got only a quarter to a half of the turns.
2. Late lanes shared their turns with repairs and replies, three to two.
3. The thread read a batch of requests for each batch that it sent, however late the lanes were.
4. The change to parity came at a fixed 80,000 NAKs a second, whatever one cost.
5. A desk that always loses much asks for each packet at once, since that loss is put down to its path.

**Fix.**

1. A feed goes first until it has been sent all that its earlier rate calls for (`publisher/arrears.rs`). That holds if it would fit with the turns that recovery has taken. [A version with no such test](a-feed-that-outruns-its-link-starves-catch-up.md) was undone, and the real figures below are that version's.
2. Once lanes have been late for 100 ms, repairs and replies each get one packet in sixteen, as catch-up does (`publisher/scheduler.rs`).
3. While lanes are late, reading gets an eighth of the thread (`publisher/reading.rs`).
4. The driver measures what a read costs, and parity begins when reading NAKs takes a third of the thread (`publisher/live/crush.rs`).
5. A desk that keeps losing over 6% backs off once its publisher sends parity unasked (`subscriber/live/heavy_loss.rs`).

[The journal](../recovery-under-overload.md) has each one's own gain.

**Test.** `lab/lineside-sim/tests/overload.rs`, `a_feed_that_is_owed_its_rate_keeps_four_packets_in_five_whatever_else_is_asked_for`, and the unit tests of the two new files.

**Cost.** Where the thread or the link has no room for both, desks with a backlog now lose what the feed's lateness used to save. A desk that backs off waits up to 50 ms for a repair.

**What is left.** The first scene could not be run at its own rate of 66,000 messages a second, since the machine was too busy to carry that even with no fault. At 45,000 and 50,000, `publish` still waited for 5 to 7 s
while the desks caught up (two runs). The worst second took 83% of the feed, where 51845137 took 40 to 73%. The counters of such spells show that lanes had 88% of the packets, and that the thread sent half as many packets as before.
So the turns are now right, but each packet had become dearer, and we did not find why. The bridge delivers on the publisher's core, and other work shared the machine. A profile of that spell on idle cores is the next step.

The reserves come to about a quarter of the thread if all are in use. A feed that is late from its first second has no earlier rate, and still passes for a file.
