# A feed that closes and begins again within a desk's cut stays stale there

Status: open

**Found by** an outside test of the core: `outside/finds/core/a-clean-restart-in-a-short-cut-freezes-a-feeds-state`.

**How it showed.** Both members closed, lingered, and began again from 1 while a desk was cut off. That desk kept the old picture, stale, for good.

**Cause.** Numbers can begin again only after a close that the desk has heard.

**Tried, in 7185e4e0, and taken out.** A closed publisher lingers for half a second, and until a window after its last change. A desk that had heard nobody for that long took the picture of a new member that was level. The script and the test then passed.
But a crash of all the members gives that desk the same datagrams. If the next member calls an old state level, that was then live where it had been stale, and a wrong value is worse than a freeze.

**A wrong guess.** The first try took the linger to be a whole window. Its test passed and the script did not, since that feed was quiet.

**Left to try.** Where another publisher has heard the close, its `End` says for how long the life lingered, and the desk could go by that. With no witness, as in the script, the desk cannot know. `forget` with the feed's name ends the freeze.

**Tests.** `numbers_may_begin_again_after_a_close_that_the_desk_was_cut_off_for` is expected to fail. `a_quiet_feed_does_not_go_back_after_a_crash` keeps the other side.
