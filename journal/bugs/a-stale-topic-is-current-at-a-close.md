# A stale topic is called current as its publisher closes

Status: fixed

**Found by:** an outside test of a recorded cluster, on real processes

**How it showed.** A publisher called `source_gone`, and closed 3 s later. Desks were told `Current`.

**Cause.** Surveys pass over an epoch that has ended, whatever its pledge says.

**Fix.** Its topics stay behind until another epoch takes its name, as after a crash. They are kept with the orphans, since a closed epoch leaves the table after a minute.

**Cost.** None.

**Test.** `a_topic_whose_source_has_gone_stays_behind_after_a_close_until_there_is_a_successor`.
