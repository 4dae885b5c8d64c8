# Who may vouch for a feed

An outside test of 51845137 showed old values as live in five ways. Each needed only an `alive_within` of a few seconds. The random worlds had missed them all, since every member in them had 300 ms.

## The problem

A member's lease lets its heartbeats vouch between two calls to `alive`. That is an assumption: the source has given nothing since. The desk kept making it when it had evidence against it, and when it had not yet had time to hear any.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How old is a position that is first heard after a cut? | Each announcement records when its member was last heard without it. A reader that lacks it counts another member's voucher only from the later of that time and the voucher's `level_at` | Dating the position at the start of the cut makes every topic `Behind` when a spare returns that is 100 ms ahead. The chosen rule still does so for 20 to 60 ms, if members call `alive` only every few seconds |
| The hung member is heard first after the cut | For 200 ms, its vouchers count only from `level_at` while another member is unheard | Waiting for every member would let a dead one freeze the feed |
| Where does a subscription start? | Every member is asked. It waits only for those that have pledged more than the best answer | Waiting for all costs 200 ms beside a member that has just died |
| A member that has yet to be heard at all | A watch waits for the desk's first 160 ms, as its completeness did already. A subscriber starts at once, and a late answer moves it forward | The same wait for subscribers would delay every first message |
| A closed member | Its earlier vouchers stand, as a dead one's do | Ending them at the close makes a clean stop look worse than a crash |
| Changes that were never compared | The watcher asks that member for a checksum again, at a bounded rate | Fetching every copy makes a desk catch up on a spare's stream that it does not need |
| A rule by address refuses a member one topic | Subscriptions go back to their starts when a member that may publish it is heard | Counting the member as partial at once turns a whole feed stale for one stray topic |
| A survey that outlasts its interval | The desk rests for as long as the last survey took | Letting quiet topics ride on their subscription's cursor is the real cure, and is still not built. A review visits every topic |

## Wrong guesses

- Asking every member let a late answer move a renewed subscription past the cursor that it had inherited, which lost a message. An existing scenario caught that. The inherited bound now holds for late answers too.
- `get` had noticed differing members only because the comparison happened to finish within the first 160 ms. Once the start waited that long, it printed one member's value. A test on real processes caught that, and a new watch now waits for the comparison.
- Dropping the oldest vouchers at the cap brought open notices early, in 21 of 2,000 simulated scenarios with a cap of 16. Thinning the older half left 1. Small caps are therefore drawn only in scenarios that allow notices.
- A world that closed members on one host and restarted them on a refused one broke the rule on the order of lives (seed 36 of the worlds with long leases, before they were committed). That was the judge: lives with different rights do not take turns.

## Searches

All are simulated, and their seeds had not been used before.

| Commit | Worlds | Result |
|---|---|---|
| 72b54a12, before these changes | 4,000: seeds 9,000,000 to 9,000,999 of each of the four kinds | None failed |
| 3720badd | 1,500 with one-way cuts, from seed 11,000,000 | None failed |
| 5c8418b4, before its last rebase | 2,000: seeds 12,000,000 to 12,000,399 of each of the five kinds | One failed: 12,000,269, with long leases. It was [the bus](bugs/a-paused-watcher-removes-a-topic-ahead-of-its-changes.md) |
| c8ca616c, before its last rebase | 4,500: seeds 13,000,000 to 13,000,899 of each kind | Two failed, with changing subscriptions: 13,000,105 and 13,000,501. It was the bus: [the new dating of a backlog](bugs/max-age-delivers-a-members-backlog.md) put a message before its subscription |
