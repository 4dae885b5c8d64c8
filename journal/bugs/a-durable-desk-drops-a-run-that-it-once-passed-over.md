# A durable desk drops or skips a feed's run beside an odd one

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** A run that was once begun by mistake, or a spare in an old run, made a desk drop the live run or skip earlier ones, in silence. A feed with no history lost a whole run with only a `Blackout`, and one that gained a history gave a false `Loss`.

**Cause.** A run that a visit had left out counted as seen. The first run to read was the highest that began before the origin. A run that gained a history was read from that alone.

**Fix.** Only runs up to the members' present one count as seen, and one that is heard running never does. A run that a member has gone back from does not date the feed. A jump of the run across a resume gets a notice. A new history is used only from the live position on.

**Test.** `a_run_that_was_once_begun_by_mistake_hides_neither_itself_nor_earlier_runs` and `a_run_that_a_feed_with_no_history_may_have_had_meanwhile_is_named`. The spare and the gained history were checked only on real processes.

**Cost.** A feed with no history whose runs are not numbered in a row gives a notice after a resume across a change of run.
