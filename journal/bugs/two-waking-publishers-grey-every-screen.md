# Two publishers that wake from a pause in turn can make every screen grey for a window

Status: fixed

**How it showed.** On the fake clock, two publishers were paused while a third crashed and was replaced on a spare host. They woke 400 ms apart. A desk that lacked nothing was told `Behind` of `>` for 10 s.

**Cause.** Each read the dead host's last heartbeats from its socket, and named it. The first mend for [one such publisher](dead-host-greys-every-screen.md) took two names over 300 ms apart for proof of life, whoever gave them.

**Fix.** A publisher knows each neighbour's clock from its answer to a hello, so a heartbeat counts for when it was sent, and an old one is not passed on. Of a life that never answered it, it says so, and a desk that has met that life takes no notice.

**Test.** `a_dead_host_that_two_paused_publishers_name_in_turn_greys_no_screen`.

**Cost.** A life that began and ended within the pause can still put a desk that started after it behind, for a round of names: half a second, and 100 ms for each publisher.

**Attacked by someone else:** On real processes, two publishers were paused while a third was replaced on a spare host, and woke 0.3 to 0.7 s apart, 8 times. `Behind` of `>` lasted about as long as the later pause, and never over 2.9 s.
