# `doctor` passed a host on which no desk could start

Status: fixed

**Found by:** an outside test of a working shift.

**How it showed.** `audit_dir` could not be made, and `doctor` gave 0.

**Cause.** It opened a subscriber only to test `key_file` or `publishers_file`, and ignored other errors.

**Fix.** Any failure to open a subscriber is a finding. `audit_dir` and `history_dir` are checked without being made.

**Test.** `a_folder_that_cannot_be_made_is_found_and_none_is_made`.

**Cost.** None.
