# An audit log was not one program's whole record

Status: fixed

**Found by:** a design review, outside tests of the operator's tools, and a trial as a user.

**How it showed.** A second watch of one pattern, for another publisher, was not logged. A key stayed for good after its watch was replaced in mid-batch. A topic that was dropped while behind stayed so.
A forked worker hid its parent's crash, and kept the log from recovering. An engineer's `lineside sub` continued a dead desk's log.

**Cause.** Updates were logged for the first watch whose pattern matched, and calls were not logged. The child of a fork kept two locks, and a replay took a lock for a live writer. The folder's name omitted the program.

**Fix.** Each publisher's topic is logged from the first watch to be told of it, and passes to another with the difference. The end of a subscription is a note. The one lock is not inherited, and its file names the program.

**Test.** `a_log_has_each_topic_once_from_whichever_watches_have_it`, `a_topic_that_a_desk_has_dropped_is_no_longer_behind_in_its_log`, `a_forked_worker_keeps_no_lock_of_the_log` and `a_command_does_not_continue_the_log_of_another_program`.

**Cost.** The log's thread keeps a copy of the state for each watch that overlaps another. A program that is renamed begins a new log, and the old one must be deleted by hand.
