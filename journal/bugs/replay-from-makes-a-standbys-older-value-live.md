# `replay --onto --from` makes a standby's older value live

Status: fixed

**Found by:** an outside test of the tools, `outside/finds/tools/onto-makes-a-standbys-older-value-live`.

**How it showed.** A primary had deleted a key, or changed it and crashed. The standby's older value was disputed on the recorded bus, and live in the replay.

**Cause.** Each publisher loaded only its last values. A desk goes by who changed a key when, deletes included.

**Fix.** The changes of each such key since its publishers last agreed are played again once desks follow, up to 16, while those publishers stall.
By reading, a fast replay had the same hole. So desks get time to fetch a shared topic before it changes, and two publishers' changes of a key stay 10 ms apart, or as far as they were.
A first attempt played each publisher's last change and modelled which value desks give. It made nothing wrongly live, but differed from the recorder in 13 of 600 simulated histories.

**Still open.** A recording lacks the order of puts, and the deletes, that the recorder had only from snapshots (`puts_from_before_the_recording_keep_their_order`).

**Test.** `a_replay_from_any_moment_gives_a_shared_key_as_the_recorder_had_it`, on random histories.

**Cost.** With such keys a replay takes 1 to 3 s to begin. Each life with a shared topic holds it up for half a second.
