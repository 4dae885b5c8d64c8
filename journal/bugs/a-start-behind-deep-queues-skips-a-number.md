# A desk that started behind deep queues skipped a number with no notice

Status: fixed

**Status:** mended. The product was wrong, and the judge right.

**How it showed.** With a window of 1 s, desks started while both their ports and their publishers' were far too narrow. About a window later the lab found a `SilentGap`.
It was one of 3,000 small seeds with state, and needs no state. The shrunk world failed 19 of 30 draws, and 11 with the recovery of f6e956b. All figures are simulated.

**Cause.** A stream's starting number errs early, so records stamped before the subscription, its floor, are dropped as they come up. A hole has no stamp, and was named when it expired.
One stream began at 3, with its floor between 7 and 8. It named 4 and 5, dropped 6 and 7, and delivered 8. Neither 6 nor 7 was owed, but the application saw the numbers skip.
[An earlier mend](old-holes-skip-numbers.md) covered only streams that start without their publisher's word. The first guess, that the start was still being located, was wrong.

**Mend.** A stream may begin anywhere, but once it has told the application of a number, the floor drops nothing more.
A hole before a held record from below the floor is not owed, and goes without a notice. Any other hole is named, and that removes the floor. All of 200 draws then keep the promises.

| Other option, not run | Why not |
|---|---|
| Name the dropped records too | They may still be in the window, so `Expired` could be false |
| Only remove the floor | It names holes, and delivers held records, that are known to precede the subscription |

**Cost.** A record from below the floor that arrives only after such a notice is delivered. It is no earlier than where the publisher said to start.

**Test.** `a_desk_that_starts_behind_deep_queues_skips_nothing_without_a_notice`.
