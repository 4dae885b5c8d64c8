# After several faults a feed repeats, reorders or skips messages

Status: partly fixed

**Found by** the random worlds of `scenes/members/trains`, and the last five rows by an outside test of the promises, whose scripts are in `outside/finds/core`.

| How it showed | Cause | Fix |
|---|---|---|
| A running train was retired, and came again. An earlier train's messages followed a later one's | Topics were counted from a guess | [Only proof places a topic](../proving-lives.md) |
| A backlog came twice after one member had died and the other closed | That counted as a close of the whole feed | Every known member must have closed, or been replaced |
| What a cut-off member published after the other had closed was lost unsaid | It was given up once, while it had a stand-in | It is in doubt again when the stand-ins close or leave a hole |
| A removed train came back, stale and at a lower number | Its removal left no record | A topic must be shown to be later than that |
| `Unsynced` or `Stale` for a few milliseconds as a train began | Its snapshot, its name or its first heartbeat was on the way | A new topic lags only from when a level member last lacked it |
| A subscription's first message was lost unsaid | The quicker member had missed it, and its next number was taken for the start | It waits 100 ms for other members, and a later copy is named |
| A renewed subscription waited a window for a dead member | Nobody asked whether the live one stood in for it | That is asked |
| A quiet topic stayed current through a member that may not publish it | Only a member that was refused everything did not count | The list is asked about the name |
| Nothing came after a stray with a high number was refused | The cursor stayed | A new epoch begins at the others' numbers |
| A loss on a dropped topic, and `TooOld` for a patient subscription | A spare's stream was still owed, and a gap took the latest `max_age` | Another member's parting settles it, and a message carries its own `max_age` |

An outside test of that change found three losses that it had caused:

| How it showed | Cause | Fix |
|---|---|---|
| A spare died and the other member closed. The next run began with the same two messages, and all of it was dropped | Two equal messages passed for a replay | A member that follows all the others must be alike up to the cursor |
| A whole topic in a lone member's backlog got a notice, if its name had been used before | No time proved that it was the later | It is delivered once its member is level, unless that has gone on to repeat a known life |
| A topic that a restarted lone member retired in its backlog never ended | The same | A level member's last topic of a name ends it |

**Cost.** In a feed that retires topics, a lone member that restarts with a gap has its backlog held until it is level. A quiet topic's first message can wait 100 ms. A feed that closes with a dead spare gives an open notice.

**Tests.** Those of `scenes/members/trains/heirs.rs`. The two searches in `mod.rs` beside it show what is left.
