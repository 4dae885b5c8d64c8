# Judges that excuse only what the promises state

## The problem

A review of the judges listed allowances that could hide a wrong answer. The worst was that `Behind` on `>` excused old messages of any topic, although it stands only for topics that are not known yet.
A screen that greys one topic at a time would have shown such a topic as live, and no judge would have objected.

## Allowances that are gone

Each has a test with a spoilt record, which was seen to fail with the earlier judge. The made-up records have no retirements, and the stress checker's have no feeds. The tests are in `lab/lineside-check/tests/promises`, `outside/test_judge.py` and `outside/finds/stress/lib/test_check.py`.

| Judge | What passed | The rule now |
|---|---|---|
| All three | `Behind` on `>` excused any topic. In the stress checker, so did `Deaf` | They excuse a topic only until its first message. The lab's and the stress checker count a retired name as unknown again |
| All three | One `Overdue` excused all later lateness, or all until `Current` | It lapses at the first message that is 250 ms inside the window, since the bus promises a new notice from then on |
| All three | An `Overdue` for `>` went on standing for a topic that had arrived | It lapses a second after the stream's first message |
| The lab's | Any notices, even `TooOld` or another publisher's, allowed `Overloaded` a window later | Only the same epoch's exact losses count |
| The lab's | On a link with short outages, nothing that `Unsubscribed` named counted as lost | It is lost if it begins more than an outage and a second before the call |
| `judge.py` | A slow application's `Silent` could come at any later time | It comes before any message from after that silence |
| The stress checker | Feeds and retiring topics could deliver after `unsubscribe`, and so could any topic if a `Loss` followed | No message may. Its client takes one event at a time, so it never has a begun batch |
| The stress checker | A rewind was owed nothing within a second of a fault | It is owed its messages or a notice |
| The stress checker | An open notice excused a stream's later lateness and missing tail, even after it had resumed | It lapses like `Overdue` |

## Allowances that stay, since the promises state them

- A feed's retirement needs no notice at `unsubscribe`: "a subscription that has ended may have all its messages and no `Retired`".
- In `check.c`, the notice for `>` stands for a stream of which nothing came, for a subscription that began after the crash. It may come again for each new subscription, and a stream's open notice for each rewind that reaches the crash.
- A message that `Overdue` named may never come while trouble lasts. It counts as lost, and not as a silent gap.

## What is still loose

While a stream stays over a window late, the lab's checker does not bound how late. A starved process is a stated cause, and the checker cannot tell it from a stream that is stuck.
It also still cannot see whether the desk's reorder buffer or core was full before an `Overloaded`. Both need the desk's counters in its record.

## What the stricter judges found

Nothing so far, on few runs.

- Real, at 51845137, one run each: the stress checker's random faults (seed 11, 4,000 messages a second, 63 faults), and the scenes `selftest`, `seldom-polls`, `lives-in-cut` and `pubs-past-the-window`. The last two missed the p99.9 of 50 ms, by 9 and 4 ms, on full cores.
- Simulated: the tests in 14 of the 18 test programs of the simulator, with the swarm's among them.

## Expected failures

A ceiling on seeds cannot see a bug grow once every seed shows it. `KnownBug::loses_at_most` now bounds the messages that all cases lose together.
A total was chosen over a bound for each seed because it varies less between draws. The simulator's `rules` count every report's losses, and each expected failure prints its total, so a ceiling takes one line.
Two tests have one, each from nine draws on the fake clock: a publisher that takes 6 s to answer lost 25 to 27 messages (ceiling 40), and a sudden queue of 6 s lost 100 to 103 (ceiling 150).
[The list of work](to-do.md) has the tests that still lack one.
