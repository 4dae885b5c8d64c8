# A desk skips the first numbers that one member missed

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-late-desk-skips-a-feeds-first-gap.py`, `outside/finds/clients/a-reused-name-loses-what-one-member-missed.py`)

**How it showed.** One member was cut off for 3 s, and the other was without its source for the first numbers that a subscription was owed. The desk did not wait for them, and often gave no notice.

**Cause.** When a member's stream jumped, over messages from before the subscription or over a name's earlier train, all numbers below its next counted as unowed. That holds only if the member has missed nothing since.

**Fix.** `Life::take_news` does not believe that of a member that has got its source back since the name came to be wanted.

**Cost.** In that case the first message waits for a silent member, for a window at most, as any later one does. If that member has died, the notice also names the numbers from before the subscription.

**Tests.** `a_late_desk_waits_for_the_first_numbers_that_one_member_missed`, `a_late_desk_names_the_first_numbers_that_only_a_dead_member_had`, `a_desk_waits_for_a_reused_names_first_numbers_that_one_member_missed`.
