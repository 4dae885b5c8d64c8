# A restarted, sourceless or refused member speaks for more than it can

Status: fixed

**Found by** outside tests of the promises and of the clients, whose scripts are in `outside/finds`.

| Script | Cause | Fix |
|---|---|---|
| `a-replay-that-lacks-the-last-number-…` | A level member below the cursor began an epoch, though all its messages were alike | Unless the feed was told as closed, it waits for one that differs, and keeps the topic current meanwhile |
| `a-feed-that-begins-again-…` | A topic that had joined a life by time alone was never judged by its messages | It is, if it begins below numbers that only departed members had brought |
| `a-member-without-its-source-…` | To have the last number counted as having missed nothing since | Not if that came before it lost its source |
| `a-refused-strays-number-silences-a-busy-feed` | The true member counted as trailing whenever it published | It need only have been level since the stray's number |
| `a-refused-strays-retirement-stands` | Nothing recorded who had ended a life | The topics that go on are the next life, once that member is refused |
| `a-feed-stands-in-for-a-plain-publisher-with-a-slash` | Any name with a `/` passed for a member's | The desk or a fellow must have heard it as one |
| `a-restarted-member-makes-a-late-topic-current` | A time that had been given up no longer counted as lag | It does while a member that was level then is being read |
| `a-restarted-member-costs-a-cut-desk-a-train`, `…-retires-a-train-unread` | The restarted member was read first, and no time proved the other's topic to be the same life | It is, if both were level as they retired it, and no other of that member's ended within 250 ms |

**Cost.** After a crash of all members, a new run's first messages wait for as long as they are just those of the last. A spare with a new name that comes and closes unheard brings a notice for `>`.

**Tests.** Those of `scenes/members/trains/restarts.rs`, and two on strays in `heirs.rs`.
