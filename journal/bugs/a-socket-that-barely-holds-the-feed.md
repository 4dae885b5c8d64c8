# A process that runs in fits catches up slowly if its socket barely holds the feed

Status: open

**How it shows.** A desk runs for a millisecond five times a second, with a socket of 256 datagrams, after a cut of 4 s from 3,000 messages a second of 300 bytes. After 12 s it is still about 4,100 messages behind,
where the test allows 3,000. It loses nothing. It passed at f6e956b.

**Cause.** A datagram of 1,252 bytes takes three such messages, and one of 1,472 took four. So each run can read 768 at most, while 600 more are published. With 2% loss, 60 runs pay 9,200 of the 12,000 at the very best,
before heartbeats and live packets that are not full. With a socket of as many messages as before, 342 datagrams, it ends 78 behind. It could be done with larger datagrams, so it is a trade, made for [one datagram size](../one-datagram-size.md).

**Test.** `a_desk_that_polls_five_times_a_second_catches_up`, in `scenarios/fetching.rs`, is an expected failure. `a_desk_that_runs_five_times_a_second_catches_up_if_its_socket_holds_a_third_of_a_second` has the rest of it.
