# Overload feeds itself, and brings notices for publishers that live

Status: partly fixed

**Who found it.** A run of `peak` with 1,080 real desks on 32 cores. It lost 57%, and the checker counted 41,011 notices with a wrong range, 7,086 for a life that had not ended, and 174,833 debts that were neither paid nor named.

**How it was traced.** `lineside-lab run workloads/peak.toml --rate-div 1000 --desk-div 6`, with 181 real desks on four cores, showed every kind. Its packets were counted by kind and by time.
A publisher could send about 170 a second. A profile was flat, with 40% in the kernel's bridges, so nothing there could be saved.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Publishers still sent welcomes at full speed 12 s after the last message | Each repeat of a request had its own answer, in a queue of 4,096. Desks refused those welcomes as stale, and asked again | A repeat takes the place of the answer that waits. An answer that has waited 500 ms is dropped | `a_publisher_that_is_asked_far_more_than_it_can_answer_…` |
| 107,657 fetches drew not one replay | Those answers always went first | Kinds of answer take turns (`publisher/scheduler.rs`) | `a_publisher_that_is_asked_more_than_it_can_answer_…` |
| Over a third of a publisher's packets were hellos to other publishers | Every starved publisher is unheard for 150 ms | A witness also waits for three of its own heartbeats | `publishers_that_take_turns_on_a_core_…` |
| Witnesses counted ends of living publishers, and every desk asked every witness about them: 94,000 requests | After one late answer, all of that publisher's heartbeats seemed old, and did not count as signs of life | Any later heartbeat ends the asking | `a_witness_counts_no_end_of_a_life_that_it_hears_…` |
| Notices for `>` of a living publisher | One that had been heard for 400 ms and had not answered was given up after 400 ms of silence | It gets 2 s, as a newer one does | `a_publisher_that_is_slow_to_answer_and_then_held_up_…` |
| The same | A desk took a witness's word, or its silence, for the end of a life that the desk itself still heard | That life gets its notice when it falls silent | That test, and `a_publisher_that_has_yet_to_answer_and_outlives_…` |
| Open notices on every stream of a living publisher | A desk that was 2 s behind its socket took the heartbeats that ended a silence for a recording. This was found by reading, and fits the run's `dropped_stale` | They are judged by when they came | `a_desk_that_is_far_behind_its_socket_…` |
| The cores stayed full for 50 s after the last message | Desks knocked at every late heartbeat, up to their ration, and the answers made the next one late. Knocks also left no ration for other requests | They wait 600 ms for a publisher that keeps saying that it was held up | `a_publisher_that_keeps_being_held_up_…` |
| Notices that reached up to 0.4 s before the subscription | A publisher remembered freed messages only by the chunk, which for a thin feed spans seconds | It remembers them to 100 ms, and more coarsely as they age | `a_start_that_is_asked_for_after_the_window_…` |
| The same, and the last messages of a dropped topic were missed | The lab's checker took a message to be published when it was scheduled. Starved publishers began up to 40 s late | It allows for the lateness that the publisher recorded | `a_notice_may_name_what_was_scheduled_before_…` |

**Result.** In that real run, with the first four fixes, control traffic fell from 170 MB to 84, no end was counted, and 11,564 replays were sent (one run each). The cores were still far too few, and 16% was lost, against 17 to 24% in three runs before.
With all the fixes to the bus, and desks that also swapped 20 topics each, 9% was lost and no living publisher got a notice, against 348 to 568 notices before (one run, with a simpler form of the turns).

**Left open,** and [taken up later](requests-queue-at-a-starved-publisher.md), in that run, which waited 30 s longer for its desks.

- A few publishers told a few desks nothing of some streams in 60 s. Their sockets seem to have been seconds deep in requests, since they sent 27,000 more welcomes once the desks had gone.
- A dropped topic brought messages from after the call, 1,606 times. A desk knows a publisher's clock only to within its quickest hello, and errs towards delivering. The checker leaves those messages out, and so calls four of them silent gaps. `a_dropped_topic_brings_nothing_newer_…` shows it, and is expected to fail.
- Two notices reached 0.3 s before their subscriptions, and 66,000 messages and notices came later than a window and a second.
- The cores stayed full after the last message, with reports at the limit of their ration. That ration is for the whole bus, so each core has eight times its share of a full-size run.

**Tried, and not kept.** A publisher dropped the requests that had waited 250 ms in its socket, or in another run 3 s, while a queue stood there. Every debt was then paid or named, but 43 and 38% were lost, and a third as many welcomes were sent.
Without it, on a machine as busy and with the final form of the turns, 10% was lost, one debt was neither paid nor named, and no living publisher got a notice (one run).

**Cost.** A publisher that crashes after it has been heard for over 400 ms without answering gets its notice after 2 s, and not 0.4. `>` is `Behind` meanwhile. A starved witness tells of an end later. If a starved publisher's multicast fails, copies begin 400 ms later.

**Wrong guesses.** Dropping old answers alone did not save a crowd of 150 desks on the fake clock: the turns that it freed went to repeats. Pauses of every process in the simulator, for 490 ms of each 500, broke no promise with or without these fixes, so they were no model of this.
