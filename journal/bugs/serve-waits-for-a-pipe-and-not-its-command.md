# `serve` hangs on a command that leaves a job running, and accepts one that does not exist

Status: fixed

**Found by:** two outside tests.

**How it showed.** A command that started a job with `&` made its caller's answer `Unknown`, later requests expired, and SIGTERM did nothing. With a mistyped command it said that it served, and the first caller got `Unknown`.

**Cause.** It waited for the end of the output, and looked for the command only at the first request.

**Fix.** The reply ends with the output, or a second after the command's exit, or halfway to the deadline. The first version stopped at the exit, and an outside test found 55 of 300 replies cut short by a script that logs through `tee`. After Ctrl-C it waits only until the request's deadline. The command is looked up at the start.

**Test.** `serve_refuses_a_command_that_does_not_exist_and_does_not_wait_for_a_job_that_one_leaves`.

**Cost.** A job that keeps the output open delays the reply by that second. A thread then discards what it prints, since the first version closed the pipe, and so killed such jobs.
