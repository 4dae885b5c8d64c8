# `put --follow` deletes a key if its feed dies in mid-line

Status: fixed

**How it showed.** `N17=clear`, cut short to `N17`, is a delete.

**Cause.** A last line with no newline was applied like any other.

**Fix.** It is not applied, and the command fails and says why.

**Test.** `a_line_that_its_feed_did_not_finish_deletes_no_key`.

**Cost.** A feed must end its last line.

**Attacked by someone else:** with Ctrl-C in mid-line, and with a value that was cut short. Neither was applied.
