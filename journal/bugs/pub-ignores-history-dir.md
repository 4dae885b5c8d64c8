# `pub` ignored `history_dir` without `--name`

Status: fixed

**Found by:** an outside test of a working shift.

**How it showed.** It kept no history, said nothing, and gave 0.

**Cause.** The setting was dropped for a default name, while `--history` was refused.

**Fix.** Both are refused.

**Test.** `history_dir_needs_a_name`.

**Cost.** A `pub` by hand on a host with that setting needs `--name`.
