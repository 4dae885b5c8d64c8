# Ctrl-C made a bridge skip messages if `pub` ran under a wrapper

Status: partly fixed

**Found by:** an outside test of the fixes to the commands.

**How it showed.** Under `timeout`, 425 and 687 of 40,000 messages never crossed, with no notice (real, two runs).

**Cause.** The wrapper holds the pipe's reading end, so `pub` took it for a successor and left the last lines there.

**Fix.** `pub` [reads on until `sub` has ended](ctrl-c-makes-a-bookmarked-bridge-repeat-messages.md), whoever else holds the pipe. With any other source, it takes what is in the pipe if the writer has gone within 100 ms.

**Test.** `ctrl_c_publishes_what_sub_writes_until_it_ends_even_under_a_wrapper` and `pub_sends_the_last_lines_of_a_source_that_is_stopped_with_it_even_under_a_wrapper`.

**Cost.** Ctrl-C takes 100 ms longer while the source lives. Such a source, and `--rate`, still have the fault: `source | timeout 1h pub` and `source | while :; do pub; done` look the same to `pub`, and in the second the lines must stay. It is in the known issues.
