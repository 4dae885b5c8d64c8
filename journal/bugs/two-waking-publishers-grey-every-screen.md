# Two publishers that wake from a pause in turn can make every screen grey for a window

Status: open

**How it shows.** On the fake clock, two publishers are paused while a third crashes and is replaced on a spare host. They wake 400 ms apart. A desk that lacks nothing is told `Behind` of `>` for 10 s.

**Cause.** Each reads the dead host's last heartbeats from its socket, and names it. [The mend for one such publisher](dead-host-greys-every-screen.md) takes two names over 300 ms apart for proof of life, whoever gives them. No fix has been tried.

**Test.** `nor_does_one_that_two_paused_publishers_name_in_turn` is expected to fail.
