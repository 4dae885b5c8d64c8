# A replay shows changes that were recorded as stale as live

Status: fixed

**How it showed.** A recording had a topic stale while its changes kept coming, as when the recorder is behind. With `replay --onto`, a desk was told `Stale`, then `Fresh` at the first change,
and `Stale` again only after the last. Of 39 such changes it showed all as live. So a rehearsal shows a sound screen where the recorder's was grey.

**Cause.** A staged stall held back only the time for which heartbeats vouch. A change bore the present time, which shows a desk that its stream is current.
Besides, desks fall behind only once a stall has lasted `behind_after`, and a `Behind` that came before its topic's first message was dropped.

**Fix.** The protocol now owns the stall, and its messages bear the time at which it began, or are half a window old if that is longer ago.
The replay publishes nothing of a spell until it has lasted `behind_after`, and it remembers which topics are behind.

**Tests.** `a_replay_onto_a_bus_does_not_show_changes_that_were_stale_as_live` and `a_replay_does_not_show_messages_that_came_while_the_recorder_was_behind_as_live`, in `lineside-cli`.

**Cost.** Each stale spell can hold the replay up by `behind_after`. Late in a long spell, a message can be repaired for only half the window.

**Attacked by someone else:** a real recording with a cut and a pause was replayed at four speeds. It held for state and for topics that had already been played. The first messages of a topic that began within the spell were shown as live, in 5 tries of 7.
