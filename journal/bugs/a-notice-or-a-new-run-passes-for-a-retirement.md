# A notice or a new run passes for a retirement

Status: fixed

**Found by:** random runs on real processes, and an outside test of members and keyed state.

**How it showed.** A quiet topic was forgotten, and got no `Behind` or `Loss` in the next crash. A later run's new topic was shown empty, and then `Removed`.

**Cause.** One flag stood both for "the last thing told was a message" and for "it exists". A live member of any run counted as declaring a topic in this one.

**Fix.** A topic is kept until its retirement has been delivered, up to 4,096 for each feed. Only a member of the present run can bring a topic into view.

**Test.** `a_quiet_topic_is_remembered_after_a_gap_or_a_new_run`, `a_later_runs_new_topic_is_not_shown_in_this_run`.

**Cost.** A topic whose retirement was lost, or that ended with its run, is named in later warnings.
