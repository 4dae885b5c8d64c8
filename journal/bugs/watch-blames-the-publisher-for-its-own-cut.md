# `watch` blames the publisher when the desk's own cable is pulled

Status: fixed

**Found by:** an outside test as a user.

**How it showed.** After a window with no network, `watch` said "its publisher has ended" of one that was running.

**Cause.** One cause stands for a close, a replacement and a window of silence, and the text named only an end.

**Fix.** It says "has ended, or is out of reach".

**Test.** None in `make test`, since only the wording changed.

**Cost.** None.
