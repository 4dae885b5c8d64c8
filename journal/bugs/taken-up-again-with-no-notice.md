# A topic that is taken up again during a long cut loses messages with no notice of its own

Status: fixed

**Found by:** the swarm (`--promises-only`, seed 33072716), in the simulator.

**How it showed.** A desk was cut off for over a window, and had the open notice for a topic. It dropped the topic and took it up again. The publisher went on, and was replaced before the cut ended.
The new subscription was owed 15 messages, and was told `Current` and nothing else. Every other draw did the same.

**Cause.** An open notice is not repeated while it stands, and it stood across the two subscriptions.

**Fix.** Taking a topic up withdraws the notice that stands on its stream, so it is given again if the life ends or is still unheard. That may be at once.

**Test.** `a_topic_that_is_taken_up_again_after_its_open_notice_has_another` in `scenarios/partings.rs`, and `a_topic_taken_up_again_in_a_cut_has_its_own_notice` in the simulator. So do 100 other draws pass.

**Cost.** A stream of several topics may have the same open notice again when another of them is taken up.

**Attacked by someone else:** On real processes, three desks dropped a topic in a cut of several windows, and took it up again 0, 0.25 and 1 s later. Each had the open notice after that (one run).
