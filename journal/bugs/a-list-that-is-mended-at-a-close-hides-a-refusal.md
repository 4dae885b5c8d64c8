# A list that is mended as a publisher closes hides what it refused

Status: fixed

**Found by** the history simulation, in seed 82765 of `the_rules_hold_in_wider_worlds`.

**How it showed.** A durable desk had neither an epoch's last message of a refused topic, nor a notice.

**Cause.** A close makes the desk read the history once more if the list refuses any of that publisher's topics. The list had just been mended, so it no longer did.

**Fix.** The desk remembers that it once did.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** One more visit at such a close.
