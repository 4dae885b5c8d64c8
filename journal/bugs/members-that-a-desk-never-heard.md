# What only an absent member had is lost unsaid, or its replay comes twice

Status: partly fixed

**Found by** the random worlds of `scenes/members/trains`. Without state a world takes 0.1 core-seconds where it took 0.7, and shows the same mistakes. All figures are simulated.

| How it showed | Cause | Fix |
|---|---|---|
| A replay came twice, or a cut-off member's messages were lost unsaid, at a desk that began after that member went | The desk did not know of it | A member's pledge names the fellow that it misses |
| A topic turned `Current` with no notice when a new member started | The subscription began after the last member was given up | It is owed a notice of its own |
| A subscription ended while it was `Behind`, and got no notice | Doubts were kept only for topics that were still wanted, and judged by the subscriptions that were left | It gets one as it ends, or when the member is given up |
| A rewind to a dead member's last moments got no notice | Its doubt had been settled before | The rewind raises it again |
| A member that had hung for over a window woke with messages that no other had, and was cut off | The time was passed over unsaid | That gets an open notice |
| After a cut, a feed was `Closed` and current, though a member had begun meanwhile | That member had yet to be heard | If the known members leave a break, `>` is behind until the cut is accounted for |
| A rewind to a train that had ended unwanted was neither behind nor named | Its name was not taken back into the reviews | It is |

**Cost.** Nine bytes in the heartbeats of a member that misses a fellow. After a cut, `>` is behind for 1.25 s more if a feed had no level member in it. A desk that is behind as it unsubscribes gets an open notice if a spare is dead.

**A regression.** An outside test found that a spare which died long before a desk began gave it open notices at the last member's clean close: `outside/finds/core/a-spare-that-died-long-ago-spoils-a-clean-close`. Letting the pledge's word expire would bring the silent loss back, since a long cut looks the same as a death. So the notice is put off instead, if the last member was level until it closed: `Closed` stands for the time after, and the notice comes when another member starts. It is still false then if the spare was dead, and none comes if the desk has forgotten the feed, a minute after its close.

**Left.** [A member that neither the desk nor any fellow has heard](../proving-lives.md#the-argument-checked).

**Tests.** Those of `scenes/members/trains/absentees.rs`. That of the second row passes without its fix too, which only a random world showed to be needed.
