# `record` gives 0 when it heard nobody, or was full before it had the state

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With the wrong key it recorded nothing, and with `--max-size` a sixth of the state. Each time it gave 0, and its file said that it was not behind.

**Cause.** A subscriber that knows no publisher has no lag. At a full file only the subscriber was asked, and not the watcher.

**Fix.** Both end the file as behind, and give 3.

**Test.** `record_does_not_end_well_if_it_heard_nobody_or_was_full_before_it_had_the_state`.

**Cost.** Recording a bus that has no publisher gives 3.

**Attacked by someone else:** only for false alarms: a real recorder of quiet state began up to 2 s after another publisher was killed, stopped or closed. It gave 0 in 13 tries of 15, and 3 in the two that held a loss notice.
