# Beside a namesake, a restart costs messages that are on disk

Status: partly fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** Two live publishers shared a name, and one restarted. A desk that had since read from the other gave up its stored messages, with a notice.

**Cause.** The name's latest message overtook every ended epoch of another folder, even one that had run beside it.

**Fix.** An epoch is not overtaken by a namesake that it was heard beside, while both folders' publishers run. The other cases are in the known issues.

**Test.** `a_namesake_overtakes_an_epoch_only_if_it_took_over_from_it`.

**Cost.** None known.
