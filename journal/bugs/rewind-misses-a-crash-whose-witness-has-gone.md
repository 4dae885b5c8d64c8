# A rewind misses a crash in silence once its witness has gone

Status: fixed

**Found by:** an outside test of the core, on real processes.

**How it showed.** A desk rewound over a crash. The publisher that had seen the crash had since closed, and 145 messages had no `Loss` and no `Blackout`.

**Cause.** The witness's life still counted as covering that time, though it could no longer be asked, and the desk keeps no list of ends.

**Fix.** A witness with ends that a rewind has yet to read covers only the time since its last end, once it is past asking. The search for blackouts waits until each witness has answered or is past asking. If a blackout then falls in such a witness's life, its last end gets the notice for `>`.

**Test.** `a_rewind_over_an_end_whose_only_witness_has_gone_gets_the_open_notice`.

**Cost.** The notice can be needless, since the ended epoch's scope is not known. It is not given if another publisher has run throughout.
