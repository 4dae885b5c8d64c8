# A bad line of JSON made `pub` drop the lines after it

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** Line 10 of 500 was bad. The successor never saw the other 490, and desks got a clean `Closed`.

**Cause.** `pub` took up to 64 KiB from the pipe before it parsed any.

**Fix.** It takes JSON from a pipe one line at a time, and the bad line reaches desks as a `Loss`.

**Test.** `a_bad_line_is_a_loss_at_desks_and_later_lines_stay_in_the_pipe`.

**Cost.** One system call for each line of JSON.
