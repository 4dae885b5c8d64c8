# Late copies from a dead publisher hide its successor

Status: fixed

**How it showed.** A desk on copies found a restarted publisher only after 0.9 to 1.6 s, when the old packets stopped coming. With a short window it lost messages. A recording could have kept that up for ever.

**Cause.** Any copy counted as a sign of life, however old, and put off the knock that finds the next life.

**Fix.** A copy counts only if it states a later time than any before it.

**Test.** `a_recording_of_a_dead_publishers_copies_does_not_hide_its_successor` in `scenarios/unicast.rs`. In the simulator, `stragglers_do_not_hide_a_restart_from_a_desk_with_peers` and `a_desk_on_copies_finds_a_restarted_publisher`.

**Attacked by someone else:** a second of old copies, in order, reversed and with all other packets, at three speeds. The knock always came after 200 ms.
