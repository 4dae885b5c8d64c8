# A durable desk calls a topic current before it has had its first message

Status: fixed for durable desks

**Found by** the history simulation, in seeds 202196 and 202732 of `the_rules_hold_in_wider_worlds`.

**How it showed.** A resuming desk was told `Behind` and `Current` for a feed's topic, and then got a message of it that was over a second old. `>` was behind throughout.

**Cause.** By the traces, the first member to answer had retired a topic of that name, so the live subscriber took back its warning. Another member had since used the name again.

**Fix.** While `>` is behind, a durable desk keeps a topic behind if the application has had nothing of it.

**Test.** `they_hold_in_the_wider_worlds_that_once_broke_them`.

**Cost.** A topic with no message yet stays behind for as long as `>` does. A plain subscriber still gives that `Current`, and leaves the doubt to `>`.
