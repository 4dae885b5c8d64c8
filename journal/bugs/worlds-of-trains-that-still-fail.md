# Worlds of trains in which a desk is still wrong

Status: open

**Found by** the random worlds of `scenes/members/trains`, without state and with `asks_only_the_possible`. At c817d030, 9 of the seeds 100000 to 103199 fail (simulated, one run).
The causes come from reading each world's events beside the code. No fix was tried, so none is confirmed.

| Seeds | How it shows | Likely cause |
|---|---|---|
| 100613, 102018, 103074 | A rewind into a reused name leaves some numbers out of its `Overtaken`, or gives none | `Track::note_loss` takes a member's own count for the least that a number can be. That count goes on from the name's earlier topics |
| 100703 | A desk first meets two members together, one with an earlier train in its backlog. It joins that train to the running one, and retires both | `keeps_step` takes its short cut, since no retirement is known yet |
| 100773 | One member is long cut off, a second closes, and a third hangs and is cut off. A topic that the first goes on with turns `Current`, with a notice only for `>` | `Absentees::review` raises no doubt when all are gone and the last did not close. A story of these faults alone passed, so that is not all of it |
| 101668 | A restarted member's backlog brings an earlier train, and the running one is current without its messages | Not traced |
| 102157, 102753, 103015 | Messages from around a close of the feed are neither delivered nor named | Not traced |

**Tests.** The expected failures of `scenes/members/trains/unmended.rs`. One is the story of 100703. The others are for [a spare that was only cut off](members-that-a-desk-never-heard.md) and [a notice that is too wide](a-rewinds-notice-begins-late-after-a-skipped-number.md).
