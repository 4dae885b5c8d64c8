# When twenty routed publishers start together, desks on slow ports lose messages

Status: open

**Found by:** a tester who attacked [the fix for routers](busy-routed-publishers-start-together.md), on real processes.

**How it showed.** With a `ttl` of 4, two desks that wanted a third of their ports' 3 Mbit/s lost 850 to 1,500 messages, 3 times of 3. Before that fix they were 5 to 10 s late and lost none.

**Cause.** A crowd begins with one or two lanes each, and takes longer than a window to earn the rest. Meanwhile a desk is sent much that it does not want.

**Fix.** None yet, but that lanes may now grow under strain. The earlier fix stays, since without it every far desk lost 15 to 40% behind a router in sparse mode. Left to try: to let a publisher have more lanes at once when desks say that their own ports are flooded.

**Test.** `their_few_first_lanes_do_not_overfill_the_port_of_a_desk_that_wants_little` is expected to fail.

**Cost.** None.
