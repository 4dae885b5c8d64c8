# A desk that is upgraded while a publisher lingers is unheard

Status: open

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** The desk had every message, but the receipt counted it as unheard, and `pub` gave 3.

**Cause.** A bookmark of 51845137 does not say whether an epoch closed or a copy of its folder called it over, so the upgrade assumes the second.

**Fix.** None. To assume the first could confirm messages that the desk never had.

**Test.** None.

**Cost.** None.
