# A durable desk ignores what publishers with histories say of other epochs

Status: fixed

**Found by:** a new simulated scene, of an epoch whose wall clock was slow throughout.

**How it showed.** A desk resumed and missed a whole epoch, with no `Loss` and no `Blackout`, though another publisher had seen it end.

**Cause.** A durable desk does not rewind a publisher that keeps a history, since it reads that instead. The same shortened rewind decided which of that publisher's ends were asked for, so none was. Its life still ruled out a `Blackout`.
Where the notice did come, it was dropped if any folder had the epoch, even one that had passed it over as too old.

**Fix.** Ends are asked for over the whole rewind. A witness's notice is passed on if the folder dates the epoch over a window before the subscription, since its clock must then have been slow.
That holds only in a folder that the desk has never read. A first version without that limit, or the window, gave false notices in 3 of 3,300 worlds.

**Test.** `an_epoch_whose_clock_was_slow_throughout_is_named_on_a_witnesss_word`.

**Cost.** `>` stays behind for up to a second at a resume, if any publisher has ended since the bookmark. The slow epoch is named, and not read.
