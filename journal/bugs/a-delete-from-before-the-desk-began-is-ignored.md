# A delete from before the desk began is ignored

Status: fixed

**Found by:** an outside test of the core.

**How it showed.** Two publishers had a key, and one deleted it. `get` printed the other's value and exited with 0.

**Cause.** A snapshot's deletes were kept only for keys that the desk already had.

**Fix.** A replica keeps them, and a lookup counts one that is surely later than every put of the key. Counting all of them left a key disputed for good that had been handed over within 10 ms.

**Test.** `a_key_that_one_publisher_deleted_before_the_desk_began_is_disputed_until_it_is_put_again`.

**Cost.** Up to 1 KiB for each stream, or an eighth of its keys' size, outside the cap on keys. A recording lacks such a delete, so a replay still shows the value as live, and now differs from its recorder. That is a known issue, and no fix has been tried. It needs a line for the delete, and a way for a publisher to state the delete of a key that it never had.
