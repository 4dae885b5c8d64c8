# `serve` hangs on a command that leaves a job running, and accepts one that does not exist

Status: fixed

**Found by:** two outside tests.

**How it showed.** A command that started a job with `&` made its caller's answer `Unknown`, later requests expired, and SIGTERM did nothing. With a mistyped command it said that it served, and the first caller got `Unknown`.

**Cause.** It waited for the end of the output, and looked for the command only at the first request.

**Fix.** The reply is what has been printed when the command exits. After Ctrl-C it waits only until the request's deadline. The command is looked up at the start.

**Test.** `serve_refuses_a_command_that_does_not_exist_and_does_not_wait_for_a_job_that_one_leaves`.

**Cost.** A job that prints after its command has exited gets SIGPIPE.
