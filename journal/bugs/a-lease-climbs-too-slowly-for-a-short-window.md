# A lease climbs from its allowance too slowly for a window of a second

Status: partly fixed

**Found by:** the swarm, in the simulator.

**How it showed.** Desks on wide links lost messages, with notices. Every window was 0.5 or 1 s.

| Seed | Conditions | Draws that fail |
|---|---|---|
| 1071000003016030, 1071000003009223, 1071000003031989 | Desks without multicast start while the delay steps by 10 or 20 ms | 20, 11 and 0 of 20. The last failed 10 on ec06b6e |
| 71000002033115 | Desks without multicast, packets that are held up for as long as 118 ms, and publishers that keep crashing | 20 of 20 |
| 1071000003037888 | The same steps, at a new desk that its switch has forgotten | 11 of 20 |
| 33157175 | A desk first meets a publisher after a window of 90% loss | 7 of 400 |

**Cause.** A false sign of congestion, or another desk's vote, makes the path count as narrow. The lease then begins at an allowance, which for a dozen desks is a few hundred bytes a second each.
A step in delay costs five cuts before it is put down to the path, and the lease then takes about a second to reach the feed's rate. The desk has no lanes meanwhile, or a backlog that is already old.

In 1071000003009223 the judge also reports a notice that reaches before its subscription. That desk took a topic up again while it was still owed messages, which [joins the two subscriptions](../../docs/promises.md#2-no-silent-gap).

**Tried.** [Two of the false signs](few-packets-make-a-false-queue.md) were removed, and a third came back. Giving copies after 300 ms to a desk that is not easy brought 1071000003009223 to 4 draws of 20, and helped no other of these.
It was not kept, since that wait is what [spares the neighbours](a-rack-with-little-room-loses-messages.md) on a link that is really full.

Never counting a path as narrow while its queue is short helped less than the fix.

**Fix.** With a window under 2 s, a desk believes what it would otherwise doubt. If every packet of four steps has taken equally long, to 0.4 ms, and no more are lost, the delay is the path's length: its cuts are undone, and the path counts as empty.
An empty path that has not lately overflowed is not narrow, whatever others say. With a longer window nothing changes, since a full queue on a fast link can be as flat, and the slow climb costs only time.

**Result.** Simulated, 1071000003016030, 1071000003009223 and 1071000003037888 fail none of 20 draws each, where they failed 19, 11 and 11. The heavy loss fails 1 of 400, where it failed 8. Those workloads chose the fix.
Of 3,000 fresh small seeds the same one fails before and after (1091000007000916, not traced). In 80 fresh narrow worlds with the window set to 1 s, no desk without a fault loses anything, before or after.

**Test.** `the_lease_of_a_new_desk_without_multicast_grows_in_time_while_the_delay_changes`, in `lineside-sim/tests/swarm.rs`.

**Cost.** With such a window, desks behind a link that is nearly full, and yet seems empty, may begin at half a feed each.

**Left.** The path that reorders is never flat, and fails every draw as before. Its publishers crash while its desks are still fetching. `the_lease_of_a_desk_without_multicast_grows_in_time_on_a_path_that_reorders` and `a_lease_leaves_its_allowance_in_time_for_a_short_window` are expected to fail.

**Attacked by someone else:** Simulated only: 63 fresh draws of a cut behind a narrow link, with windows of 1 and 1.5 s, before and after. No promise was newly broken and no wide desk newly late. In all, 2% more was lost.
