# A stand-in's folder ends an epoch that is still running

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** A publisher was cut off, and a stand-in started from a backup of its folder. The desk never again took a message of the first, and said `Current`.

**Cause.** An epoch with a successor in any folder was over for good, and its cursors were dropped.

**Fix.** An epoch that did not close keeps its cursors for an hour, and is taken up again if it is heard. One that 51845137 has ended has none, and goes on after a notice.

**Test.** `an_epoch_goes_on_after_a_stand_in_has_run_from_a_copy_of_its_folder`.

**Cost.** A bookmark keeps the cursors of up to two crashed epochs of a name, for an hour.
