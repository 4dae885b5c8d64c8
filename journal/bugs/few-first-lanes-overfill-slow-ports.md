# When twenty routed publishers start together, desks on slow ports lose messages

Status: fixed

**Found by:** a tester who attacked [the fix for routers](busy-routed-publishers-start-together.md), on real processes.

**How it showed.** With a `ttl` of 4, two desks that wanted a third of their ports' 3 Mbit/s lost 850 to 1,500 messages, 3 times of 3. Before that fix they were 5 to 10 s late and lost none.

**Cause.** A crowd begins with one or two lanes each, and took longer than a window to earn the rest. Meanwhile a desk is sent much that it does not want.

**Fix.** Once the crowd has had its turns, a publisher doubles its lanes as soon as the last are in use, while each carries over 16 kB a second or a strained desk gets what it does not want (`publisher/mapping/tree_pace.rs`).
Each such move waits until desks have heard the new lanes, so it goes only as fast as the routers do.

**Tried.** Doubling before the last of the crowd had opened, or on the word of one prompt probe. Forty then moved together to lanes with no trees, and were late or lost messages in 2 draws of 3, on the fake clock.

**That was not enough.** Simulated, 9 draws of 24 still lost on ports of 3 Mbit/s, and on real processes two such draws lost 2,682 and 9. The few lanes were laid out by rate, so a desk that wanted one topic of twenty got half of them.

**Second fix.** A routed publisher also prices a layout with one lane for each audience, and takes the cheaper (`publisher/mapping/layout.rs`). None of those 24 draws loses now. It was not run on real slow ports.
With many desks that all want different things it changes nothing, and a routed publisher still has at most 13 lanes in its first 210 s.

**Test.** `the_few_first_lanes_of_a_crowd_do_not_overfill_the_port_of_a_desk_that_wants_little` and `routed_publishers_that_start_together_cost_a_slow_port_nothing`.

**Cost.** Routers build a busy crowd's trees within seconds of its start, and not over 100 s.

**Attacked by someone else:** Seven real publishers with a `ttl` of 4 started together while most desks were cut off, paused, polled seldom or lost 15%, one run of each, and no message expired. Those runs had no router and no slow port.

**Attacked by someone else:** the second fix, not yet
