# A forged stamp panicked a debug build

Status: fixed

**How it showed.** The fuzzer of fields made a record's stamp 2⁶³, and the desk overflowed on writing it into its hold.

**Cause.** `Stamp::step_from` adds one to the difference, and the one difference that is halfway round has no room for that.

**Fix.** It saturates.

**Test.** `a_stamp_halfway_round_does_not_panic`, in `forged_tables.rs`.

**Attacked by someone else:** by the fuzzer of fields on fresh seeds, and by reading: the writer clamps the step to what the reader accepts, and a run has room for its longest form.
