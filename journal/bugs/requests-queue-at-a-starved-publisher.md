# On overloaded cores, desks and publishers never finish meeting

Status: partly fixed

**Found by:** a run of `peak` with 1,080 real desks on 32 cores, after [the first fixes](overload-feeds-itself.md). It lost 74%, and left 13,303 debts neither paid nor named.
304 notices reached back before their subscriptions, and 117,234 streams went on after an open notice. Control took 472 MB, and data 17.

**How it was traced.** `lineside-lab run workloads/peak.toml --rate-div 1000 --desk-div 6 --settle 10` has 181 real desks. Every process counted its packets by kind and time, with their waits in its socket.
Three cores could read about a quarter of the heartbeats alone, and a publisher could send about 100 packets a second.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Publishers read a third of the requests, and answered the rest after the desks had gone. Some desks were 16 s behind their sockets | Each process read one batch and then sent, which costs far more. So the queue stood in the socket, where repeats are not merged and nothing is dropped | A process reads on while what it reads has waited 200 ms (`Link::receive_through_queue`) | `a_publisher_reads_to_the_end_of_a_standing_queue_…` |
| A third of publishers' packets were hellos to each other | Those went before all answers, including the ones that would have ended them. Hellos that had yet to go counted as unanswered | Four in each beat go first, and one waits for each life at most. A life that was held up is given that time | `publishers_that_can_send_little_and_start_together_…` |
| Few first answers went | They were dropped after 500 ms, which was about one wait for a core | Those that a desk needs in order to begin wait 5 s | `a_starved_publisher_keeps_the_first_answers_…` |
| Desks sent 11,000 requests a second whatever happened | Their ration went by the clock | It falls with the rate of heartbeats (`presence/pulse.rs`) | `publishers_that_keep_being_held_up_are_asked_less_…` |
| After 45 s desks had yet to be welcomed by publishers that they heard | Repeats to the others used up the ration for good | A first hello, lookup or locate is repeated for free after 2 s | `unanswered_requests_do_not_keep_a_desk_of_a_large_bus_…` |
| Notices reached 0.7 s before their subscriptions | A heartbeat's wait in the desk's socket counted as the network's delay | It is taken off, as a welcome's was | `a_heartbeats_wait_in_the_socket_…` |
| Messages came after `unsubscribe`, in an earlier run | A hello's wait in the publisher's socket loosened the other bound on its clock | A welcome states that wait | `a_dropped_topic_brings_nothing_newer_though_every_request_waits_…` |

**Result.** Real, one run each, on a machine whose other cores were full. `Late` counts from when a message was scheduled, so it includes the time for which its publisher could not send it.

| 181 desks on three cores | Lost | Control, MB | `Unsettled` | `WrongRange` | `EarlyNotice` | `Resumed` | `Late` |
|---|---|---|---|---|---|---|---|
| Before | 49% | 94 | 15,190 | 0 | 1,783 | 7,910 | 152,114 |
| Publishers read on, the ration and the clocks | 62% | 42 | 9,306 | 0 | 3,227 | 6,494 | 122,215 |
| And the witnesses, and first answers kept | 25% | 35 | 3,348 | 1 | 20 | 0 | 153,576 |
| And free repeats, and desks read on | 36% | 37 | 0 | 0 | 13 | 0 | 190,171 |
| As landed, without the counting | 19% | 47 | 0 | 0 | 0 | 0 | 114,881 |

The counting cost time too, and most in the first two runs, where all wrote to one file. Without it, on four cores, 38% was lost before and 2.3% after. `Unsettled` fell from 3,480 to 0, `WrongRange` from 14 to 0, `EarlyNotice` from 9 to 1,
and `Late` from 120,287 to 14,600. The later run had one `publish` of 0.6 s, which was not traced, and six false `Silent` before the feeds began, against one.

With 23 desks, the four cores were also taken away by spinners of the highest priority. After 5 s of that nothing was lost. After 30 s, 1,837 of 424,553 deliveries were named, and no rule but `Late` broke.
From about 6 s after either, the p99.9 was 157 ms (real, one run each).

**Wrong guess.** That the queue in the socket was all. With only that mended, the witnesses' hellos took every turn that it freed.
Reading on had at first no limit but 32 batches, so a flood that kept the queue standing left one batch sent for 32 read. It now lasts no longer than the process has been away from its sockets (`a_flood_that_keeps_a_queue_standing_…`).

**Still open.**

- Notices and messages are late by as long as their processes wait for cores.
- A publisher that has yet to answer and is unheard for 2 s gets the notice for `>`, though it lives.
- If the network itself delays every request by 800 ms, a dropped topic still brings newer messages. The desk sees the same datagrams at the same times if the delay is all on the way from the publisher,
  and then those messages were published 800 ms before the call, and are owed. So no rule keeps both halves of the promise. `a_dropped_topic_brings_nothing_newer_though_every_request_takes_…` stays expected to fail.
- `dealt-medley` on six cores still collapses, and breaks much the same rules (real, one run). Its example of `ends-late` is the judge's: those messages were published before the call, while the desk was `Behind`.
  Its `order` is a notice for `>` that came three times after an 11 s stop, at a desk that keeps subscribing. That and the rest were not traced.

**Cost.** A welcome has one more field, which takes no room unless its hello waited 2 ms. The kernel stamps what a publisher receives. After a pause, one turn may read 32 batches.
While most publishers are starved, a desk of a large bus repeats a lost fetch up to eight times later.

## On two cores

Unsettled debts and wrong ranges come back at a heavier overload. `lineside-lab run workloads/peak.toml --rate-div 1000 --desk-div 7 --settle 60` on two cores has 78 desks for each, where the full size on 32 has 34.
At c817d030 (real, one run each, on a machine whose other cores were busy):

| `--seed` | Lost | `Unsettled` | `WrongRange` | `EarlyNotice` | `Resumed` | `FalseAlarm` | `Late` |
|---|---|---|---|---|---|---|---|
| 1 | 30% | 0 | 0 | 30 | 0 | 1 | 179,220 |
| 2 | 66% | 1,701 | 131 | 7,794 | 6,668 | 20 | 211,545 |

The three unsettled debts that the report shows begin at message 1. The three wrong ranges are of one desk, came at 59 s, and reach 0.7 to 1.2 s before the subscription. One `publish` took 0.8 s. None of this is mended, and no test shows it.

A third run (`--desk-div 6 --seed 2`, a later build) logged each desk's unfinished feeds. It lost 46%, but left nothing unsettled and no wrong range, so it traced neither.
30 s after their start, desks still lacked 116 welcomes and 20 lists of names, and in 421 feeds had yet to learn where a stream began. Each such desk knew that it was behind. By 50 s all had met.
A lead, by reading: `Stream::settle_before` names nothing in a stream that has not begun, so while its publisher is heard and does not answer, no notice comes however old the gap.
