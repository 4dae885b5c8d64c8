# The tests that changed after 17fcd608

A reader who wrote none of the changes read the diff of every test, judge, script and workload from 17fcd608 to ef8267c9, and compared the 43 ported scripts with their originals.
No test that existed at 17fcd608 was deleted, marked as a known bug, or given another seed or a looser numeric limit.

## What was undone

| What | Why |
|---|---|
| The port of `gap-waits-for-ever-for-a-live-member` had member b say `after 7` | That removed the trigger, which is a live member that says nothing more. Without the line, the bus behaves too: a `Loss` for 6, and then 7, after 10.0 s (real, one run at 17fcd608). The line is gone |
| The known issues lost their note of seven simulated worlds that had broken a rule, five with a silent gap | The two worlds in the same entry were traced and fixed, but these seven were not. The note is back |
| They also lost 1,926 messages that came after an open notice among 1,080 desks, and a loss of 9.0 million on a host that withheld CPU | Neither was traced. The newer runs gave publishers priority, or had a quiet host, so they do not show that either has gone. Both are back |

The other two deleted entries, on `unsubscribe` and on subscriptions that begin early, each have a fix, a new test and a run on real processes. The entry on a member that is unheard for a window was narrowed in the same way.

## Weaker than before

| What | Why it stands |
|---|---|
| **The promise that a current topic nearly always gets no notice at `unsubscribe`.** It now gets one while any member of its feed is silent. `a_spares_long_cut_brings_no_loss_on_a_topic_that_was_dropped_meanwhile`, the script `a-spares-cut-brings-a-loss-on-a-dropped-topic` and the oracle's `NeedlessUnsubscribeNotice` demanded none | The design had not called for this. But the desk gets the same datagrams when the silent member leads, and then the gap was silent. So it is a false alarm in place of a wrong answer. The test now demands exactly those notices, and still none later |
| **A gap can freeze a topic for a window, where it did for 200 ms,** if a member died long ago and has no successor | That member may only be cut off, with the messages. The topic has an open `Loss` meanwhile |
| The members' reader (`trains/reader.rs`) allows one `Unsubscribed` notice for each run, where it allowed one in all | The bus gives that, and an older run's numbers need a notice of their own. The promise still says one for each publisher |
| It lets a waiting message come after `unsubscribe` if any waiting `Loss` of its topic follows it | The promises list that exception |
| A `>` notice from a run's start now also covers earlier runs for topics that go on. Nothing after a `Closed` is owed to a subscription that has ended. A topic that has been told nothing may start where an ended subscription did | They ended false reports of gaps. The reader also became stricter: such a topic is owed the ended subscription's backlog, and `Unasked` is new. The spoilt desk of `a_backlog_is_still_owed_after_its_subscription_is_replaced` is unchanged, but none was added for the three new allowances |
| `a-slow-container-fails-its-hosts-publisher` accepts exit code 3, where it demanded 0 | The receipt of a close was a deliberate change. It must confirm the healthy desk and name the container |
| Two scripts that demanded delivery after `unsubscribe` were not ported, and neither was `too-old-messages-go-uncounted` | Two others check the notice, as the new rule requires. The third can no longer set its trigger, and no script on real processes replaces it |
| `restarted-member-removes-a-running-train` calls `mark_complete` before it replays its log | The old order now fails with `MixedLoad`, which two tests check |
| The screen example's buttons no longer need a header of their own | It uses `lineside web`'s check of origins. The test has one more case that must be refused |
| With a window under 2 s, a packet is repaired only while its messages are in the window | Packets are written from the window. The changelog says so |

## As strict

- `a_subscriber_gives_back_the_memory_that_a_burst_took` has a new scene, since a large message is no longer copied. Its burst is larger, and its limit is the same.
- `the_end_of_a_run_that_nobody_finished_and_a_skipped_run_are_both_named` demands the same notices, once in place of twice.
- The two tests of a lane's packets, the fabric's test, the dissector's NAK and the other ported scripts keep their scenes and limits. The state scripts' rig and the viewer's `guards` are stricter.
- The checker adds a link's stalls to its round trip. No older workload has stalls.
- Two publishers in the C interface's test linger for 1 s, and not 10, since the program had grown to its limit of 60 s. Its checks and that limit are the same.
- The simulator now tells a publisher how long a request has waited, as the library does.
- `forgeries_cannot_grow_a_process_past_its_bound` turned red, and the product was mended. It passes with 255 MiB of 256.

## New tests that changed after they were written

- The test of three lists a second counted 16 in 3 s against a limit of 10, and its workload was changed so that the topic map stays still. A move of the map is still listed at once, so that limit holds only between moves.
- Two tests, of chance losses in an opening and of a napping desk's repeated NAK, passed without their fixes. They were rewritten so that they fail.
- The histories' simulated worlds gained a window of 20 s and a new fault. No rule was loosened. The 10,000 seeds that pass are those that found the last faults, so they are not fresh.
- `slow_fetching_sends_a_desk_back_to_its_lanes_unless_it_still_waits_for_its_core` went with the change that it tested, which was taken back.
- The browser's test of a disputed key no longer covers two publishers that come to agree. It covers one that stops.

## The test beds

These are not gains of the bus, so figures from before and after them do not compare:

- From 256 desks on, the lab runs desks at niceness 5, so that publishers go first (9bfdb9f3). With a mended status pipe, that is [most of the gain at 1,080 desks](a-thousand-desks-on-one-machine.md). The lab also no longer hands the packets of small racks to other CPUs (f05d8753).
- The fabric spreads its work differently (58d334ce).
- Lineside's adapter in the shootout publishes in batches and reads by a handler. Aeron's already packed its messages. With `--light`, 15 messages in 16 take an earlier one's time of arrival, so latencies err low for every system.

## Not checked

Only the one script was run. The ported scripts cannot be seen to fail, since the build that had their bugs lacks the new calls, so their triggers were checked by reading.
Tests that are wholly new were only sampled, and the new judges of requests, histories and archives were not read.
No test holds a page to turning grey within a second. It took 1.01 to 1.09 s with 200,000 keys, and was not timed again after its limit was cut by 100 ms.
