# A rewind that expires while its publisher is sought is never named

Status: fixed

**How it showed.** A desk that was cut off subscribed with a rewind of 5 s, and found the publisher 8 s later. It began at message 181, though 151 had been in the window at the call.

**Cause.** `Window::start_for` cut the rewind at the window as it was at the *answer*.

**Fix.** It cuts it at the window as it was at the call, with 250 ms for asking. What has expired since is a hole like any other, and is named.

**Test.** `a_rewind_that_expires_while_the_publisher_is_sought_is_named`.

**Attacked by someone else:** rewinds during cuts of 0.1 to 15 s, with pauses, drift, crashes, closes and restarts. The start was always delivered or named.
