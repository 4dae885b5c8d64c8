# A position first heard after a cut counts as new

Status: fixed

**Found by:** an outside test of members and keyed state.

**How it showed.** After every cut, a hung member's value was live for 250 to 280 ms, 2 s after it had changed.

**Cause.** What the healthy member announced was dated by when the desk heard it.

**Fix.** Each announcement also records when its member was last heard without it. A reader that lacks it gets the benefit of another member's lease only up to that member's last `alive`. The same holds for 200 ms after a member returns while another is unheard.

**Test.** `a_desk_back_from_a_cut_never_shows_a_hung_members_value_as_live`.

**Cost.** If members call `alive` rarely and one is dead, a feed is current up to 200 ms later after a cut.
