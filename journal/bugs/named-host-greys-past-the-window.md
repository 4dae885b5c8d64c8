# A dead publisher that a desk never admitted greyed its screen for longer than the window

Status: fixed

**How it showed.** On real processes (`dead-publisher`), a desk could not send for 4 s, in which a publisher started and crashed. It was still told `Behind` of `>` 14 s after the crash.
The mend for [publishers that are shut out](publisher-shut-out.md) had brought this.

**Cause.** The other publishers had named that host, and the desk had no feed from it. The alarm then lasted as long as the roll call remembers a name, which is 15 s.

**Fix.** It ends a window after the host was last named, as for a publisher that the desk heard itself. If the window is shorter than a round of the roll call, it lasts that round, so that it does not flap.

**Tests.** `a_life_that_a_mute_desk_never_admitted_greys_its_screen_for_a_window_and_no_longer`, and `a_desk_that_cannot_find_it_is_behind_until_nobody_names_it`, which now allows a window and not 15 s.

**Attacked by someone else:** Up to 39 hosts that live and are shut out, named by one publisher, with windows from 0.2 to 10 s and up to 10% loss. The alarm never flapped or ended early.
