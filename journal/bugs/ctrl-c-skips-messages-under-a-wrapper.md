# Ctrl-C made a bridge skip messages if `pub` ran under a wrapper

Status: partly fixed

**Found by:** an outside test of the fixes to the commands.

**How it showed.** Under `timeout`, 425 and 687 of 40,000 messages never crossed, with no notice (real, two runs).

**Cause.** The wrapper holds the pipe's reading end, so `pub` took it for a successor and left the last lines there.

**Fix.** `pub` [reads on until `sub` has ended](ctrl-c-makes-a-bookmarked-bridge-repeat-messages.md), whoever else holds the pipe.

**Test.** `ctrl_c_publishes_what_sub_writes_until_it_ends_even_under_a_wrapper`.

**Cost.** Other sources, `--rate`, and a `sub` that is not stopped too still have the fault. It is in the known issues.
