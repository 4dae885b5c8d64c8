# A rewind passes over a feed's closed run

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-rewind-passes-over-a-feeds-closed-run.py`)

**How it showed.** A feed closed and began again from 1. While the old members lingered, a desk subscribed with a rewind over both runs, and was told nothing of the first.

**Cause.** A closed member's loss has no numbers, so it became a doubt about a time. By reading, other members were then taken to cover that time.

**Fix.** Such a loss is told at once if the whole feed has closed since and another run has begun (`Track::tell_of_closed_run`).

**Cost.** The notice is an open `Overtaken`, and comes once for each closed member, even if another member's copies had arrived.

**Test.** `a_rewind_tells_of_a_run_that_has_closed`.
