# With a stock socket buffer, a desk that sleeps between polls loses messages

Status: partly fixed

**Since [the standby thread](../standby-thread.md),** this is true only of a process that is stopped as a whole, and no longer of an application that sleeps.

**Found by:** a tester of the promises, on real processes

**How it showed.** No fault: 12,000 messages a second, 1% loss, a socket buffer of 212,992 bytes. Four desks took what was waiting, and then slept for 0.5 or 1 s, as the guide allows.
They lost 259,529 of 889,000 messages, with notices, and their streams stalled for 12 s. Their neighbours' p99.9 was 69 ms, and the publisher sent five to seven times its feed.

**Cause.** Each of a desk's two sockets holds about 184 datagrams, or 270 kB, and half a second brings 1.5 MB. The rest can come only while the desk polls, a round trip after it has asked.
But `poll` was empty as soon as the sockets were, so the application slept, and the answers overflowed in their turn. It got at most 540 kB for each sleep, a third of the feed.
Its debt never shrank, which is a vote for long blocks, and two such votes set them for everyone.

**Fix.** Two absences running earn a *stay* (`subscriber/presence/stay.rs`), as long as the shorter and a second at most. An absence is over 100 ms, or one in which a socket overflowed.
In a stay, a poll that would be empty or short waits until each feed has been heard afresh and has once had no hole. A sleeper's debt is no vote. It keeps off the shadows, and its lease is capped, since it had grown to 400 MB/s.
Credit for answers that it will sleep through is no more than its sockets held.

On real processes the same scene loses nothing, and the neighbours' p99.9 is 2 to 4 ms (5 runs, on three drafts of the fix; the first draft lost nothing, but had 62 ms). The final wording of the habit's rule has run only on the fake clock and in the test below. Desks that take one batch for each frame of 0.1 to 0.5 s lose nothing either (one run).
On the fake clock that holds for sleeps of 0.1 to 3 s, and with sleeps of 0.5 or 1 s for round trips of up to 200 ms.

**Tests.** `sleepers.rs`, where a test fails without each of the stay, the vote, the cap and the credit. On real sockets, `an_application_that_sleeps_after_an_empty_batch_has_first_had_what_its_socket_dropped`.

**Still open.** A desk that cannot stay gets two buffers for each sleep, and no sender could give it more. So it is with a process that is stopped again and again, and with one that has asked for the descriptor and sleeps all the same:
`desks_that_cannot_stay_for_an_answer_lose_nothing`. So it is too if the round trip is longer than a poll may wait: `nor_with_a_round_trip_that_is_longer_than_a_poll_may_wait`.
A wait of 500 ms cured a round trip of 300 ms with sleeps of 1 s, but not of 0.5 s, and was not kept. Such desks draw under half a copy of the feed each, and delay nobody (fake clock).
A stay does not wait for lives that have yet to have their turn, so after [a row of quick restarts](two-polls-for-each-closed-life.md) at this rate, desks that sleep for 1 s still lose messages (real, 2 runs of 2).

**Cost.** **`poll` no longer always returns by its timeout.** For such an application it may wait half an absence, and 250 ms at most, as when a publisher dies. On a short path it is usually 2 ms (fake clock).
That breaks P54, and `a_poll_of_theirs_returns_by_its_timeout` is expected to fail.
A watcher that is sent only what gives no update may wait several times in one poll, for a stay in all.
An application that polls until a batch is empty may spend as long on that as it sleeps. Each such desk draws nearly a whole copy of the feed by unicast, since nobody else lacks the same at the same time:
the publisher sent 122 to 183 Mbit/s, much as before, against 31 with a large buffer.

**Attacked by someone else:** Real processes at 5,000 messages a second, with a stock buffer and sleeps of 0.5 s after each empty poll. Cuts of 7 s lost nothing, and cuts of 11 s about 2.3 s of the feed, with the default hold and with 1 MiB (four runs). An application that also sleeps after a batch of nothing but notices did not recover from 11 s with that hold (one run).

**Checked by someone else, after the thread.** The two tests that now pass have the same bodies. The reason for `desks_that_cannot_stay_for_an_answer_lose_nothing` holds for two sockets of the stock size:
a stopped process runs no thread, and half a second brings three times what they hold. It is no proof for a design with more sockets, so the test rightly stays.
