# A feed that closes and begins again within a desk's cut stays stale there

Status: fixed

**Found by** an outside test of the core: `outside/finds/core/a-clean-restart-in-a-short-cut-freezes-a-feeds-state`.

**How it showed.** Both members closed, lingered, and began again from 1 while a desk was cut off. That desk kept the old picture, stale, for good.

**Cause.** Numbers could begin again only after a close that the desk had heard.

**Fix.** A closed publisher lingers for half a second, and until a window after its last change. If the desk heard nobody for that long after the last member that had the picture, it may have missed a close.
The picture of a member that it finds then is taken once that is live and level, under a new epoch. A new desk would show the same. Otherwise the desk knows that nobody closed, and lower numbers stay stale.

**A wrong guess.** The first fix took the linger to be a whole window. Its test passed and the script did not, since that feed was quiet.

**Tests.** `numbers_may_begin_again_after_a_close_that_the_desk_was_cut_off_for` fails without the fix. `a_quiet_feed_does_not_go_back_after_a_crash_…` keeps the other side.

**Cost.** A crash of all the members of a feed that has been quiet for a window looks the same, within a cut or where the desk hears nobody else. If the next member calls an old state level, running desks then show that, as new desks always did.
Members with a short `close_linger`, or that are themselves cut off, can still close unseen.
