# A rewind puts earlier periods of an audit log in doubt

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** A desk subscribed to a second topic with a rewind of 4 s. A period before that, with no fault, gave 3.

**Cause.** The ages of messages and the lag of `Behind` reached back before the subscription, of which the log had no record.

**Fix.** The log has a `rewind` note. No doubt about the topics that it added reaches back before it.

**Test.** `a_rewind_casts_no_doubt_on_the_time_before_a_desk_wanted_its_topics`.

**Cost.** A rewind is compared with each of the desk's subscriptions, up to 1,024. The known issues have the cases that remain.
