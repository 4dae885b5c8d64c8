# `replay --onto` from the middle of an archive made a disputed value live

Status: fixed

**Found by:** an outside test of the operator's tools.

**How it showed.** Of two publishers of a key, the later deleted it. A real desk had the key as disputed, and a desk on a replay from a later segment had the older value as live.

**Cause.** A segment's opening had no ages and no deletes.

**Fix.** It has the age of each key, and each delete of a key that another publisher still has.

**Test.** `an_opening_has_the_ages_of_keys_and_the_deletes_that_dispute_them`.

**Cost.** A recorder keeps a second copy of each key's name, and an opening takes about 18 bytes more for each key.
