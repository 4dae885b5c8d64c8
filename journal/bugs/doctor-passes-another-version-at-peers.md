# `doctor` gives 0 at a desk with `peers` whose publishers speak another version

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** The step of an upgrade that should catch that passed, and the desk was then deaf.

**Cause.** A publisher does not answer a knock that it cannot read, and to hear nobody was only a warning.

**Fix.** With `peers` it is a failure, whose cure names the version.

**Test.** `peers_at_which_nobody_answers`.
