# A desk that rewinds over a long and lossy path called a healthy publisher silent

Status: fixed

**How it showed.** On the fake clock, in 3 of 100 rewinds through a tunnel with a round trip of 80 ms and 10% loss each way.

**Cause.** Not the tunnel. A request for names, or for where a stream begins, was repeated only after two round trips. So just two fitted into the 350 ms after which unanswered requests count as silence.

**Fix.** Those requests are repeated just after one round trip, and from then on without waiting for the answer. Five fit.

**Test.** `a_rewind_through_a_long_and_lossy_tunnel_is_not_called_silent`, in `scenarios/unicast.rs`.

**Cost.** On a long path, one lost request may be answered several times.

**Attacked by someone else:** Real processes on busy cores, with that tunnel and a delay line. One desk, or three that started together, lost nothing. Six that started 0.6 s apart, each with a rewind of 2 s, stayed a window behind for 6 s or more and lost up to 1,100 messages each in four runs of four, some with a false `Silent`. Without the tunnel they lost none.
