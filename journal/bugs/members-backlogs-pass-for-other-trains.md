# A train in a member's backlog passes for another, or is dropped unsaid

Status: partly fixed

**Found by** the random worlds of `scenes/members/trains`.

| How it showed | Cause | Fix |
|---|---|---|
| Two members woke with the same train, and it never came | Each was dropped because the other stood in for it | A member stands in only while its own copies were taken |
| A running train was retired | A member counted as level by a list from before the retirement | The list must be from after it |
| An old train's messages followed the running one's | Its first were dropped as unowed, so it seemed to begin at just the next number | That shows nothing once any are dropped |
| After a close, two members brought trains out of order | A repeat was only looked for as each message came | It is looked for when the train is judged |
| A train's first messages were lost unsaid | It took over the numbers of one that was known to have ended | It waits for that end |
| The same, where it began by chance at the next number | Its lower numbers were taken for copies | One that differs brings an open notice |
| A whole train expired, and got `Retired` with no notice | The loss was dated too late, or put down to its predecessor | It is dated from the declaration, and a successor that was unknown shares it |
| A closed feed's last messages came in an epoch of their own | They still waited when `Closed` was told | They are told first |
| `Stale` or `Unsynced` for 20 to 40 ms as a member came back | Members moved to a new numbering one at a time, and a new topic's change of cause counted as a lapse | They move together, and it does not count |
| An empty picture was live for a moment | Its member's backlog and first sign of life bore the same time | State must be from after that time |

**Wrong at first.** Every later train of the name shared a loss, which gave a false notice in 3 of 2,000 worlds with one fault at a time. Only one that was unknown then does.
A new train also waited two windows for the end of one whose member had died before that was read.

**Cost.** None is known.

**Tests.** Those of `scenes/members/trains/backlogs.rs`. That of the fourth row passes without its fix too. The last row shows in `absentees.rs`, and the two before it only in the searches of `mod.rs`.

**Left.** An old train that resumes by chance at just the next number can still pass for the running one.
