# A durable desk delivers an old epoch after a newer one

Status: fixed

**Found by:** an outside test of histories, on real processes, and the wider simulation.

**How it showed.** A publisher ran once from a spare host, and then from its own folder again. One topic's values came as 1, 4, 5, 2, 3. A restart that turned a history on or off mixed epochs too.

**Cause.** A half-read epoch was read on whatever had been handed over since. Several folders were read one after another. Events of an epoch with no history bypassed the queue of those with one.

**Fix.** The bookmark keeps the epoch and time of each name's last message. What another folder has that is older counts as a hole. Epochs of different folders are merged by their births. An epoch with no history and one with a history now wait for each other while the earlier lingers.

**Test.** `the_rules_hold_in_wider_worlds`, with `SpareHost`, and `epochs_come_in_order_when_a_restart_turns_the_history_on_or_off`. The simulation's rule on order no longer takes any open notice as an excuse.

**Cost.** Messages on disk that could only come out of order are given up, with a notice. A resume waits for the live subscriber's look for earlier epochs, about 0.1 s, or 0.5 s if a known epoch is in no folder.
