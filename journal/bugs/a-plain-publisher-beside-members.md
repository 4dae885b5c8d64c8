# A plain publisher and members of its name do not take turns

Status: fixed

**Found by** an outside test of the core, in three scripts of `outside/finds/core`.

**How it showed.**
- `a-paused-members-picture-goes-back-beside-a-plain-publisher`: 0.4 s into a member's pause, an older plain publisher's value was live, and a key was deleted from a complete watch.
- `a-loading-member-freezes-a-plain-publishers-picture`: a member that had nothing to give yet stopped desks from following the healthy plain publisher.
- `a-topic-stays-behind-after-a-move-to-members`: after a crash of one kind and a start of the other, the topic flowed but was `Behind` for good, and the open notice came after the successor's messages.

**Cause.** `succession` orders the lives of one name, and `feed` and `feed/a` are two names. The watcher had a rule of its own: members have the name exactly while one is heard.

**Fix.** The members together are one life of the name, and `changeover.rs` applies the rules of `succession` between the two sides. A successor replaces after three heartbeats, and a twin after it has been heard alone for a window.
One that the desk's list refuses replaces nobody. The watcher's roster asks the same rule who holds a name, counts only members that have been complete and level, and lets only the holder make a watch complete.

**Found on the way.** A stream that was handed to a plain publisher stayed in step. If the members' number happened to equal that publisher's count of changes, their old picture stayed live for good.

**Tests.** The seven of `scenes/members/changeovers.rs`, which all fail without the fix.

**Cost.** After a crash, the other side's first messages wait about 0.15 s, as after any restart. If the last member crashes beside an older plain publisher, the keys are stale for a window.

**A wrong guess.** Ending the members before admitting the plain publisher did not put the open notice first, since the merge gives that at its next review. The successor waits for that review too.

**An epoch came back.** If a plain publisher succeeded crashed members, and a later member went on with their numbers, those came under the first epoch with no `NewEpoch`: `outside/finds/core/a-feed-goes-back-to-an-epoch-that-was-succeeded`. The merge kept its epoch through the changeover. It now drops that when the next member joins, and no sooner, since the old members' open notices belong to it. The test is `a_member_that_goes_on_after_a_plain_publisher_succeeded_its_feed_has_a_new_epoch`.
