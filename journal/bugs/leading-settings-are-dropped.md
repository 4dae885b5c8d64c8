# A `--set` before the subcommand is dropped if another follows it, and the key with it

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `lineside --set key_file=k pub secret hello --set close_linger=1s` published in the clear, and gave 0.

**Cause.** The argument parser lets a subcommand's list replace the one before it.

**Fix.** The flags before the subcommand are read apart, and come first.

**Test.** `failures_are_explained_and_give_exit_code_one` has such a command.

**Cost.** None.

**Attacked by someone else:** On real processes, nine orders and spellings of `--set` around `pub` all kept the key, and the later of two values won.
