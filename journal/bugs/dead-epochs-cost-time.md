# Dead epochs take a quarter of a desk's core

Status: partly fixed

**How it showed.** With forty feeds of 50 topics, the review that comes every 25 ms took 0.08 ms at first, and 6 ms after 840 crashes (test profile, busy machine).

**Cause.** Each review walked every stream of every dead epoch three times.

**Fix.** It passes over the epochs that are over, and fewer of them are kept. A dead publisher whose name is never taken again is still walked, since its topics must stay behind, until 512 epochs are known.

**Test.** `epochs_that_are_over_cost_a_desk_little_time`, in `scenarios/epochs.rs`. It compares the quickest of twelve reviews, before and after, in three copies of each scene, since other load can spoil all twelve.

**Still open.** After 400 crashes of publishers with 50 topics each and names that are never taken again, as the command's default names are not, an idle desk took 25% of a core, against 1.4% before and 3.1% with names that are taken again
(real, busy machine). It loses nothing, and the limit of 512 epochs bounds it. No mend was tried. `nor_do_those_of_a_dead_publisher_whose_name_is_never_taken` is expected to fail.
