# Desks whose cores are busy take seconds to get over a short pause

Status: open

**How it shows.** On real processes (`busy-all-pause`), 24 desks with 55% of their cores in use were current 3.7 s after a pause of 0.5 s, where 3.0 s is allowed. Wire format 3 passed that scene.
One run on a starved machine never recovered, and lost 35,048 messages. Simulated, 12 desks that are 71% busy need 1.25 s, and are not current before the feed stops, 6.5 s later.
A second after that they still lack 25,774 messages, where they once had all.

**Cause.** Not traced. It came with the [gentler backlogs](a-sick-desk-costs-its-neighbours.md), which are kept because the bug that they mend is worse.

**Tried.** Nothing.

**Test.** `busy_desks_get_over_a_short_pause` is expected to fail.
