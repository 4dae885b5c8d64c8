# A bad line of JSON made `pub` drop the lines after it

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** Line 10 of 500 was bad. The successor never saw the other 490, and desks got a clean `Closed`.

**Cause.** `pub` took up to 64 KiB from the pipe before it parsed any.

**Fix.** It takes JSON from a pipe one line at a time, and the bad line reaches desks as a `Loss`. A plain `put --follow` reads one line at a time too, and so does a member of `pub`.
A plain line can be bad only by its length, so `pub` takes nothing with the end of a line that did not fit the pipe, and passes over the rest of one that is too long. After any other failure, lines in hand are told as a `Loss`.

**Test.** `a_bad_line_is_a_loss_at_desks_and_later_lines_stay_in_the_pipe`, `put_leaves_the_changes_after_a_bad_line_in_its_pipe`, `pub_leaves_the_lines_after_one_that_is_too_long_in_its_pipe` and `a_member_leaves_the_lines_after_a_bad_one_in_its_pipe`.

**Cost.** One system call for each line. A million short JSON lines from a pipe took 1.2 to 1.4 s, against 0.3 to 0.6 s for 51845137 (real, three runs each on four cores of a busy machine; this build had assertions on, and that one had not).
