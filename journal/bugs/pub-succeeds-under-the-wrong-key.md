# `pub` exits with 0 under the wrong key

Status: fixed

**Found by:** an outside test of a user's first days.

**How it showed.** `pub` warned of traffic under another key, reached nobody and exited with 0.

**Cause.** The receipt knew only of desks that had reached the publisher.

**Fix.** If no desk has confirmed and another key has been heard, the receipt counts one unheard desk, and its text says why. So every language shows it, with no new field.

**Test.** `pub_gives_3_if_it_hears_another_key_and_no_desk_confirms`.

**Cost.** A publisher that no desk wants exits with 3 if a process with another key shares its groups.
