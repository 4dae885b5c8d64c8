# Desks lose messages after a narrow uplink has become wide again

Status: fixed

**Found by:** the swarm (`--promises-only`, seed 10000000302833, one of 24,000 fresh ones), in the simulator.

**How it showed.** The publishers' uplinks carry 436 kbit/s until 2.0 s, and the window is 3 s. Twenty desks then take up to 2.8 s to catch up, where par is 0.3 s, and lose the oldest messages, with notices.
The seed's own draw now loses only 7, which the judge excuses. But 20 other draws of 30 lose from 1 to 65 that could have been saved.

**Causes.** A lease that was already at its least took the congestion for a limit of its path, and crept up from there. And a cut was given a round trip to show, which had been measured through the old queue, so 550 ms of clear packets were ignored.

**Fix.** Congestion that finds a lease near its least shows no limit. A packet that comes promptly counts from 100 ms after a cut, whatever the round trip was. One step of a long delay after none may be a straggler, and cuts nothing.

**Test.** `desks_catch_up_in_time_once_an_uplink_is_wide_again` and `desks_catch_up_in_time_in_every_draw_once_an_uplink_is_wide_again`.

**Result.** Simulated, 4 draws of 200 still lost a few messages, where 68 of 100 had. With the later mends of the lease, none of 400 loses any that could have been saved.

**Attacked by someone else:** Real processes, one run: two uplinks carried 436 kbit/s for 7 s. Eight desks were current a second after that, and lost nothing.
