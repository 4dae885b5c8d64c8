# Desks lose messages after a narrow uplink has become wide again

Status: open

**Found by:** the swarm (`--promises-only`, seed 10000000302833, one of 24,000 fresh ones), in the simulator.

**How it shows.** The publishers' uplinks carry 436 kbit/s until 2.0 s, and the window is 3 s. Twenty desks then take up to 2.8 s to catch up, where par is 0.3 s, and lose the oldest messages, with notices.
The seed's own draw now loses only 7, which the judge excuses. But 20 other draws of 30 lose from 1 to 65 that could have been saved.

**Cause.** Not established. The pace of catching up seems to stay low after the path has widened.

**Tried.** Nothing yet.

**Test.** `desks_catch_up_in_time_once_an_uplink_is_wide_again` is expected to fail.
