# A silent gap beside a stand-in

Status: the judge was wrong

**Found by** the history simulation, in seeds 618, 82417 and 82465 of `the_rules_hold_in_wider_worlds`.

**How it showed.** An epoch's messages had no notice, which breaks `NoSilentGap`.

**Cause.** In each, the epoch was cut off from its birth to its crash, and its host never served that folder again. No process that the desk could reach had heard of it, which is a stated limit.
The judge excuses that unless the desk has had messages of the name from before and after, since a later epoch of the folder shows an earlier one. But here the later messages came from a stand-in that was already running.

**Fix.** The later messages must be of an epoch that began after the missed message. Where epochs do not overlap, that is the same rule.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** None.
