# `doctor` fails a working desk with `peers`, on an interface with no multicast

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** It gave 1 while `sub` got everything.

**Cause.** The check of the interface did not look at `peers`.

**Fix.** With `peers` it is a warning.

**Test.** `an_interface_that_is_misnamed_down_unplugged_or_deaf`.

**Cost.** None.

The same tester found that the steps for an upgrade took `ls` showing no desks for proof that all had moved. It does not count a desk that waits for an undeclared topic, and that step is rewritten.

**Attacked by someone else:** On real processes `doctor` agreed with `sub` in six cases: `peers` given in three ways, none, a wrong host and a wrong bus.
