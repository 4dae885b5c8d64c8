# Forty busy publishers that start together swamp a router in sparse mode

Status: partly fixed

**How it showed.** A publisher whose copies would pass 64 KiB a second skipped [the quiet start](../routers.md#a-quiet-start), and every publisher at the peak is one. In a model of a rendezvous point that takes 250 packets a second,
forty such filled its queue of 16 s at once, and their lanes were not heard for over 20 s. A few desks can fetch everything meanwhile. A thousand cannot, and lose messages, with notices.
On FRR, `sparse-busy` lost 122,961 deliveries of 140,781, on a busy machine.

**Cause.** Each packet of a new sender and group takes the rendezvous point's processor until its tree stands, and the word that it stands waits in the same queue. So data on a lane with no tree keeps that tree from being built.

**Fix.** No routed lane carries messages at the start until it has been probed, once (`publisher/quiet_start.rs`). Busy publishers take turns too, but short ones. If desks could not fetch what is published meanwhile, it waits in the window,
and is then let out as after a pause.

**What failed.** Probing only the lanes of the first map: the second was finer, and flooded. Beginning after 1 or 2 s: heartbeats' trees were not yet built, and one publisher that opens too soon swamps all the rest.

**Tests.** `forty_busy_publishers_that_start_together_do_not_swamp_the_rendezvous_point`, on the fake clock with that model. It fails without the fix, and passes in three other draws.

**Cost.** The turns go by the clock, so they cost as much behind quick routers. A busy routed publisher alone opens its lanes after about 0.12 s, and not 0.06 s. Of forty, the first opens after 3 s and the last after 7.3 s, and until then its
topics may be `Behind`. What is let out then has less than a whole window left in which to be fetched, and a crash meanwhile loses it. With `sources` nobody waits.

**That was not enough on FRR,** where `sparse-busy` still lost 20,915 and 55,758 of 140,781. Captures on the routers' links showed four more causes.

| Cause | Fix |
|---|---|
| The routers built some 30 trees a second, and were asked for 900. They finished 30 of those in the whole run | A crowd shares forty lanes, and ten more each second (`publisher/mapping/tree_pace.rs`) |
| One probe only begins a tree. It is finished by later packets, which were then the messages | A single lane is probed from its first second, every 600 ms |
| What was held back was let out at up to 30,000 packets a second, as if each feed were alone and quiet | It goes at 1.15 to 2.5 times the feed's rate, or of 100 a second. A crowd holds back before its far desks are heard from |
| The last to start had missed the others' first heartbeats, took itself to be alone, and opened all its lanes at once | The others greet it |

With one lane each and nothing else, it lost 7,433, and with earlier probes too, 3,841. With a gentle release as well it lost none, but was 7 s late until the hold began sooner. [The runs](../routers.md#with-few-lanes-at-first) then passed twice, and failed once.

**Tests of that.** `forty_busy_publishers_lose_nothing_with_a_window_shorter_than_their_turns_to_start` was expected to fail, and passes. Without the greeting, `forty_busy_publishers_that_start_together_do_not_swamp_the_rendezvous_point` and `forty_publishers_too_busy_for_one_lane_do_not_swamp_the_rendezvous_point_as_they_start` fail.
`forty_that_began_with_a_lane_each_…` shows that all lanes come in the end.

**Its cost.** Forty take up to 100 s to have all their lanes, and meanwhile a desk gets more that it does not want: about 128 kB a second for each lane, or four times that if the feed grows.

**Lanes still opened by the clock.** On a busier machine the routers were some four times slower, and `sparse-busy` lost 30,149. Now a desk lists a new lane in its reports only while that lane's probes come promptly.
A crowd's lanes stay shut while most desks leave one out, for up to three quarters of the window. Later moves to more lanes wait too. No byte of the format changed.

On the fake clock, a rendezvous point that takes 4.5 to 6 ms for a packet, and not 4, left messages lost or undelivered in 13 draws of 13, and with a draft of this fix in none of 19.
The tests are `nor_do_they_if_the_routers_are_slower_than_their_turns`, `forty_busy_publishers_lose_nothing_as_they_all_take_more_lanes_at_once` and `desks_that_hear_no_probes_do_not_keep_…`.
An attack on real processes **broke it:** desks with only `peers` could never hear a probe, so a crowd waited 7.3 s, and a third desk that was then cut off for 3.5 s lost 2,000 to 9,400 messages.
Desks without multicast now have no say (`desks_without_multicast_do_not_keep_a_crowds_lanes_shut_even_as_most_of_its_listeners`), and one real run of that scene lost nothing. What is held back still has that much less of its window left.

**Left.** Routers that need longer than that, for which `busy_publishers_that_start_together_behind_very_slow_routers_lose_nothing` is expected to fail: the slow heartbeats alone keep them busy.
That is not the whole cause. With a crowd that holds its messages back beating every 150, 200 or 350 ms, and not 100, the test still fails: the first short stream had 61 of its 241 messages at 350 ms, and 52 at 100 (fake clock, one draw).
On FRR with five cores of a machine whose load was 50, `sparse-busy` lost 98,438 of 140,781 before and 70,592 after, in one run each, with late notices in both. `sparse-beside` lost about half too.
[Later runs](../routers.md#with-lanes-that-wait-for-their-probes) were no clearer, so **FRR has not shown that this fix helps.** It does nothing for publishers that start half a second apart, which lose messages on a busy machine too.

A feed of over 128 kB a second needs several lanes, and waits its turn as before. With a window of 5 s the wait was cut short at 3.75 s, so all opened at once and messages were lost.
That limit dated from when a window began at publication. It is now 7.5 s at least, and `forty_publishers_too_busy_for_one_lane_lose_nothing_as_they_start_with_a_short_window` passes.
The cost is that such a crowd is `Behind` for as long as one with the default window.
Emulated routers cannot carry forty such feeds, so only the model has tried them. Feeds that all outgrow their lanes at once, in those 100 s, open new ones together, and shadows are still probed only 70 ms or less ahead.

**Attacked by someone else:** On real processes, with `ttl` of 4 and no router. **The few first lanes overfill slow ports.** Two desks that wanted about a third of their ports' 3 Mbit/s lost 850 to 1,500 messages when 20 or 40 publishers, six of them busy, started together: 3 runs of 3.
Before, they were 5 to 10 s late and lost none. By the code, lanes that are earned while thin ones are being merged are not laid out until the strain ends.
The wait for probes, on real processes with no router: seven publishers with a `ttl` of 2 started together, in five runs. With four desks of five on copies, cut off or sleeping, nothing was lost and the fifth was at most 0.2 s late. Behind 20% loss each way and a delay that swung by 150 ms those four lost messages; that run had no control.

**Attacked by someone else:** With twenty publishers and no router, two real desks of three on `peers` kept all three waiting for 7.3 s, and a cut of 3.5 s then cost the third 2,000 to 9,400 messages (3 runs of 3). Once such desks had no say, it waited 3.7 s and lost nothing (one run).
