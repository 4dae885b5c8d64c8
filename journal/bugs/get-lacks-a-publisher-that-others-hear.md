# `get` prints a part of the state, and gives 0, when one publisher's multicast does not reach the host

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 10 runs of 10. A new watch was complete and fresh without it, though another publisher had named it. `ls` left it out, and gave 0.

**Cause.** Only `Behind` of `>` took account of lives that are known by hearsay.

**Fix.** Such a life delays a watch as one that is only just heard does, and then keeps it from being fresh. `ls` gives 1, and names the host.

**Test.** `a_watch_is_not_complete_and_fresh_without_a_publisher_that_others_hear`, and `one_publisher_of_two_that_does_not_arrive`.

**Cost.** A watch that begins just after some publisher has crashed can take a second longer.

**Attacked by someone else:** real `get` and `ls` ran up to 2 s after another publisher was killed, stopped or closed. There was no false alarm in 15 tries, and `get` took at most 1.1 s.
