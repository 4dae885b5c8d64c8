# `doctor` with very many `groups` holds up its host

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With `groups=32767` it ran for 400 s, and meanwhile every `ip` command and every join on that machine waited for up to a minute.

**Cause.** It joined every group and shadow. The kernel keeps them in a list, under the lock that all changes to the network take.

**Fix.** It joins at most 2,048, as many as the default has, and says that the rest were not tried. The first case was not run again, since it would hold up a shared machine if the fix were wrong.

**Test.** `no_more_groups_are_tried_than_the_usual_number`.

**Cost.** With over 1,024 `groups`, a limit that lies beyond 2,048 joins is not found.

**Attacked by someone else:** Read only.
