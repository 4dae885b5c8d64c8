# An old epoch of a restored folder comes after a newer one

Status: fixed

**Found by** the history simulation, in seed 202670 of `the_rules_hold_in_wider_worlds`.

**How it showed.** A publisher ran on an empty disk, and then on its old one again. A durable desk got a message of the old disk's last epoch after messages that were six seconds younger.

**Cause.** The publisher's clock had been set back, so that epoch's birth had been put off until after its predecessor's end, and its times were too late. The desk looked for that sign only in later epochs.

**Fix.** It looks at the epoch's own birth too. Such an epoch gets a `Loss`.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** Any of its messages that could have come in order are given up too.
