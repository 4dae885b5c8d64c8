# A dropped topic whose name comes late is never named

Status: fixed

**How it showed.** During a long cut a publisher declared a topic and published on it. The desk dropped the pattern, and 11 s later another. After the cut nothing was said of the message.

**Cause.** Ended subscriptions were forgotten after a window, but a name can come at any time.

**Fix.** None is forgotten. Beyond 1,024, the oldest are joined into one that selects everything.

**Tests.** `a_dropped_topic_whose_name_comes_a_window_late_is_named`, `a_dropped_topic_whose_name_comes_late_is_named_however_many_have_been_dropped_since`.

**Cost.** A desk that is cut off for over a window and 1,024 drops may get notices for new topics that it never wanted.

**Attacked by someone else:** names up to 25 s late, from publishers that lived on, crashed, closed or restarted. It held. The joining of 1,024 drops was not tried.
