# After a long pause, a publisher lets messages expire that it has not sent

Status: fixed

**Found by:** the swarm (`--promises-only`, seed 47000001003996), in the simulator.

**How it showed.** A publisher with a window of 1 s woke from a pause of 5.8 s. Its desks were on wide links whose delay stepped by 10 ms, and so called themselves strained. They lost about 100 messages, with notices, in 40 draws of 40.

**Cause.** The throttle's least rate was what waited, over 0.9 of a window. That falls as the queue does, though its messages grow older, and strain could halve it.

**Fix.** The least rate follows the most that has waited, if that is more than the usual rate. It does not once a quorum is strained and some of them lack messages too: then the strain is no false alarm, and to hurry would cost them more.

**Test.** `nothing_savable_is_lost_after_a_long_pause_while_the_delay_changes`.

**Result.** Simulated, none of 300 draws loses. In 60 worlds where all desks are busy or behind a narrow link, and the pause is 0.9 to 2.5 windows, about as much is lost as before. Without the exception it was half as much again.

**Cost.** None was seen. A minority that is truly swamped can still slow the backlog until some expires for all. To overrule it cost it 1,100 messages in one world, where all desks together had lost 26.

**Attacked by someone else:** On real processes and busy cores, 20 runs with pauses of 1.3 to 3 windows showed no clear harm from the fix, and two with a stepping delay had nothing expire after the pause, as in the build before. With a window of 3 s, a pause of 5 s and two desks of six on narrow ports, one of those lost 29 to 1,806 messages in seven runs, against 36 to 622 in five before. The cost above is real: a desk on a wide port lost 22 to 32 in four of the seven, and about 90 after a pause of 9 s.
