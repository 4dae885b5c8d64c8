# One feed from several members

## The problem

Two publishers of one source gave a desk every message twice, and the death of either greyed a topic that was fully fed. A hung application looked live.
[Lookups](shared-topics.md) could only go by the order of arrival, and went back in 13 of 4,000 worlds.

## Options

They were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where messages are merged | Between the streams and the inbox, so loans, expiry and every binding work unchanged | Above `poll`: a second queue, and freshness judged twice |
| What a desk sees | One publisher with the feed's name, and the source's numbers as `seq` | The member that was first: every program that checks a stream's numbers would see gaps |
| Which picture is later | The source's numbers, which members must give | Staying with one member while it is live: 250 ms frozen at each death. Wall clocks: they need not agree |
| A handover of state | The keys in which each member differs are kept, and only those are copied | Applying the first copy of each change: members that differ would leave a mixed picture |
| Who judges a hang | The desk, by a deadline in each heartbeat | The publisher's thread: a lost heartbeat would keep a hung value live past its time |

A snapshot has only puts, so a member's last delete is kept in it too. Otherwise its number would be too low.

## Results

On the fake clock, with two or three members and three desks (`scenes/members`, `scenes/pledges.rs`), on seeds 100 to 399, which were not developed on:

| Worlds | Failed |
|---|---|
| One member at a time is killed, closes, hangs, stalls, is cut off or restarts. No loss, repeat, `Behind` or `Stale`, and at most 20 ms from the source | 0 of 300 |
| Anything fails at once, desks too. No silent gap, repeat or picture that goes back, and nothing live past its time | 0 of 300 |
| Publishers that only pledge, and are no members, move and hang in cuts. `get` never goes back | 0 of 300 |

The last is a new search, with no deletes and a weaker judge than the one that found 13 in 4,000, which was not kept. It does not show that a pledge alone cures that.
A pledge only keeps the older value from being called live after its time. Members cure it, since their numbers order them.

## On real processes

`cargo bench -p lineside --bench members`, run once, in the test profile, on six cores of a busy machine. Two members each send 450,000 messages of 240 bytes a second.
Each fault lasts 1 s, and the next begins 2 s after its end. **It failed.**

| Fault | Worst delay of a message, first member | Then the second |
|---|---|---|
| None | 5 ms | 13 ms |
| Killed and restarted | 4 ms | 10 ms |
| Hangs and wakes | 16 ms | 1.0 s, `Behind` |
| Stalls and wakes | 128 ms | 1.0 s, `Behind` |
| Cut off | 0.6 s, `Behind` | 3.0 s, `Behind` |
| Closed and restarted | 3.7 s, `Behind` | 4.3 s, `Behind`, and a loss notice |

All goes wrong from the first time that the survivor is a member which has had a backlog. The guess, which was not traced, is that it is still sending that, or the desk still fetching it, when the other fails.
A desk fetches a member's backlog although the other has brought every number in it. Skipping that is the first thing to try.
The last row also failed the check of order, which does not allow for a loss that is named. At the start, the desk got `Overtaken` for first numbers.
