# A publisher that comes back to a crowded desk is delivered twice

Status: fixed

**How it showed.** A publisher was cut off for 5 s while 900 other lives came and went. It was announced again, and its window delivered again (fake clock).

**Cause.** To make room, a desk forgot all about the epoch that had been silent for longest.

**Fix.** It forgets first those that are over, and then those of which it has told nothing. Of each it keeps what has been told and where each stream had got to (`streams/forgotten.rs`), and one that comes back goes on from there.
That memory is bounded too, as any must be, by 8 MiB: some 16,000 further lives of 50 streams must come and go during one publisher's cut before it is lost.

**Test.** `an_epoch_is_not_delivered_twice_when_the_table_of_epochs_is_crowded` and `an_epoch_that_was_forgotten_goes_on_where_it_was`, in `scenarios/epochs.rs`.

**Cost.** Up to 8 MiB at a desk that has outlived so many.

**Attacked by someone else:** 520 to 2,500 lives that crashed or closed during cuts shorter and longer than the window. Nothing was told twice.
