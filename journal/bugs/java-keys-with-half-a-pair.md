# Java keys with half a surrogate pair overwrite each other

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** Two puts with different keys succeeded, and left one key.

**Cause.** Such text has no UTF-8, and was converted with replacement characters.

**Fix.** `put` and `delete` refuse it, as their page already said, and so does `get`.

**Test.** `StateTest`, where it tries an empty key.

**Attacked by someone else:** half and reversed pairs were refused, and whole pairs and NUL were kept apart, on a real bus. `get` with half a pair still finds a key that has replacement characters in its place.
