# The join point is a time

## The problem

A subscriber first hears a stream at message 7. Were 1 to 6 history, or lost? If it guesses "history", the first message
of a new stream can vanish silently. If it guesses "lost", every desk that starts gets the whole window and a notice for
everything before that.

## Options

Only the last was built, so there are no figures for the others.

| Begin at | Fails when |
|---|---|
| The first message heard (PGM, RFC 3208 §6.1) | The first packets are lost, or the join is slow. |
| The `newest` of the first heartbeat heard | The subscriber is cut off or paused just after subscribing. |
| 1 if the publisher is younger than the subscription, else as above | The same, for any older publisher. |
| **The first message published after the call to `subscribe`** | It costs a round trip, and needs the two clocks related. |

The subscriber remembers when it subscribed. The exchange that proves an epoch alive also relates the clocks, so it can
state that moment as the publisher's uptime, and the publisher looks it up in its window. It does not matter how late
this happens: a desk cut off for 8 s just after subscribing gets exactly what it was owed. A rewind is the same question
with an earlier time.

Every estimate errs early. Too early delivers a message from just before the call, or widens a notice. Too late would be
a silent gap. For a moment older than the window the publisher has only a few dozen milestones a stream, so there the
notice may begin before the subscription did.

## What the first version got wrong

Each was shown by a failing test in `crates/lineside-proto/tests/scenarios/join_points.rs` before it was fixed.

| Bug | Cause | Now |
|---|---|---|
| Silent gap (`a_topic_whose_name_comes_late_...`) | A stream was located for one topic while the name of another, which an older subscription selected, had not arrived. | A Locate says how many topics it knows, and the publisher leaves out streams that have more. |
| Silent gap (`a_publisher_whose_clock_stood_still_...`) | The estimate of the publisher's clock could only move forward. After a frozen virtual machine it was 30 s ahead. | A Welcome that contradicts the estimate replaces it. |
| False notice (`a_topic_added_to_an_old_stream_...`) | An old subscription was owed an old stream's whole past when a wanted topic was added to it. | Whatever a heartbeat listed while no topic of the stream was wanted is passed over. |
| Stall (`subscribing_faster_than_the_round_trip_...`) | Each call to `subscribe` made every answer in flight stale, so a distant desk that kept subscribing got nothing. | Staleness is judged for each stream (`subscriber/locator.rs`). |
| Stall, without `Silent` (`a_stream_that_gains_topics_...`) | The first fix left out a stream for any unknown topic, so one that gained a topic each round trip was never located. | Only topics declared before the subscription count. |
| Messages held for ever (`messages_that_arrived_are_delivered_...`) | The publisher died before answering, and had no successor. | After a window of silence the stream starts at the earliest message that could be owed. |

The last fix had a bug of its own, which the swarm found once in 8,000 seeds: data that came just before the heartbeat
ending a long cut was expired at once. Any record now puts off that expiry.

It had a worse one too. What was held was then delivered whatever its age, so a recording played to a desk that was waiting for
its start came out as live data if the publisher died. Now only records newer than the first heartbeat to list the stream
are delivered, and the notice names the rest.

The mirror of the frozen publisher is a workstation that sleeps. Its subscriptions would seem younger than they are, and
nothing on the wire can tell it so. The library therefore reads `CLOCK_BOOTTIME`, which counts sleep. That has not been
tried on a real suspend.
