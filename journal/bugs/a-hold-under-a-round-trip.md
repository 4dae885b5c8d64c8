# With a hold that is smaller than a round trip, healthy desks lose messages

Status: fixed

**How it showed.** 43 desks with a `held_bytes` of 64 KiB, 5% loss, a round trip of 16 ms, 8 MB a second and a window of half a second lose a fifth of their messages, with notices (simulated, small seed 7413319221367).
The publisher sends fourteen times its feed. With 507 KiB nothing is lost. The swarm hid this, by running such a seed again with the larger hold. None of 8,000 fresh seeds shows it.

**Cause.** Twice the hold arrives while one loss is repaired, so each loss throws away what follows it. That is fetched again, and meets the same loss.

**Fix.** A hold under 1 MiB could already borrow the idle room for assembling, but only for pieces of large messages. It now borrows for any record, as far as six round trips of what the desk wants.
Simulated, none of 12 draws fails, where 4 of 4 did.

**Test.** `distant_desks_with_the_smallest_hold_lose_nothing`.

**Cost.** A desk with such a hold can use up to 1 MiB on a long path, even if no message is large. The bound on the hold and that room together is the same.
Nothing is borrowed beyond 1 MiB, so a hold must still last four round trips where that is more: at 16 ms, above 16 MB a second. That is a limit of memory, and was not run.

**Attacked by someone else:** not yet
