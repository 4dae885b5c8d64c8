# A publisher's first topic puts every earlier period in doubt

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** With no fault, an idle publisher declared its first topic. The recorder got `Behind` with a lag back to its own start, and every earlier period gave 3.

**Cause.** A subscriber dates a new stream by the last heartbeat at which it knew all names, but ignores heartbeats while it knows no stream. So the first streams are dated from the subscription.

**Fix.** The lag in `Behind` reaches no further back than the last heartbeat with no topics. Dating the stream itself would also remove the notice, but changes what a subscriber sends, and was left for later.

**Test.** `a_publishers_first_topic_casts_no_doubt_on_the_time_in_which_it_had_none`.

**Cost.** The brief false `Behind` remains, and is in the known issues.
