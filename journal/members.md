> Superseded by [the merge by position](merge-by-position.md). The merge described here has been deleted.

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

All goes wrong from the first time that the survivor is a member which has had a backlog.
The last row also failed the check of order, which does not allow for a loss that is named. At the start, the desk got `Overtaken` for first numbers.

## Where the delay comes from

There were two guesses: that the member is still sending its backlog, and that the desk is still fetching it.

- **After a hang or stall it is the member.** It took 2 to 9 s to publish one second's backlog, and up to 18 s when faults followed each other. Its sending thread used 68 to 100% of a core, since in these namespaces it also does the switching. No change at a desk can cure that.
- **After a cut it was the desk.** It fetched copies whose numbers it had delivered, and held the member's new messages behind them. Numbers rise, so a message beyond a hole bounds the numbers in it, and the desk now skips those that have had their turn. Changes of state are still fetched, since each member's picture must be whole.
- **`SpareBack` came at the first heartbeat.** It now waits until the member has brought no old number, and its streams have not lagged, for 100 ms. Comparing its last number with the feed's was not chosen: one that skipped the last number of a quiet topic would never be back.

Real processes, in the test profile, on six cores of a busy machine, one run each. With no fault, the worst delay at 450,000 was 7 to 86 ms.

| Messages a second | The next fault comes | Before | After |
|---|---|---|---|
| 150,000 | 2 s after the cure | Passes, 8 ms at worst | Passes, 12 ms |
| 450,000 | 2 s after the cure | Fails: 10.5 s, and loss | **Fails:** 2.2 s, no loss |
| 450,000 | Also after `SpareBack` (`AWAIT_SPARE`) | Not run | No loss or `Behind`, 204 ms |

What the skip gains by itself at full load was not measured apart from these runs.

## What an outside check found

`pub` and `put` were members, on real sockets, with a key or without and at 0, 3 or 8% loss. They were killed, closed, hung and stopped in turn, while desks started.
What `sub`, `watch` and `record` gave was held against what was sent. Each of these is mended, and has a test.

| Fault | Cause |
|---|---|
| Members that start together lost their lowest numbers, with no notice or with `Overtaken` | A member's second message ended the wait for lower numbers, and only older members were waited for |
| A desk that started as a member restarted panicked. Without overflow checks it would have repeated numbers | A number that had its turn as delivery began was held as early |
| `Behind` as a feed closed | A long dead member's lag counted for one survey |
| `Behind` on state, at a recorder | A returning member's old changes counted against the feed |
| `record` counted a member's death as a loss | That member's copy of the state ends with an open notice |
| `replay --onto` gave desks losses, and state under a member's name | Members were staged as publishers |

The last six runs, of about 5,500 numbers and eight faults each, lost, repeated and reordered nothing. In them 9 of 48 desks that started during a fault were briefly behind on `>`, which was not traced.

## A member must say that it is level

A lone member that published a backlog looked current: 1.4 s old in a real run. Only the member can know.

| Option, weighed on paper | Verdict |
|---|---|
| A call that states the source's time | A program that does not use it is as wrong as before, and many sources have no time |
| The desk extrapolates from how far it trailed the other | A guess, and none at all for a desk that starts later |
| Only `alive` ends a lapse | A program that calls it only when idle works until its first hang, and is then stale for good. One that slowly falls behind is missed |
| **Only `alive` counts, for a member** | Chosen. No new call or field, and a program that omits it is stale in its first trial |

A gap still waits for a member that has lapsed while it brings messages. A desk that follows only state now gets `MemberBack` no sooner than the member says that it is level.

## The 20 ms

- **With no fault, on the new recovery,** three seeds of 16 were 21 to 25 ms behind the source. A thin lane spaced its short packets by up to 16 ms. That is now 4 (fake clock: 0 of 150 new seeds fail).
- **Just after `SpareBack`** the member could be 0.2 s behind. It must now be within about 25 ms for 100 ms, or within 0.2 s for 3 s, since some are simply further from the source. With one that gains an eighth of a second in each second, the other's death at that notice costs at most 20 ms (fake clock, 1,000 messages a second).
- **Before `SpareBack`** no bus can help: the only living member has not published the messages.
- **The benchmark failed four runs of four, with no fault,** one of them at 150,000 messages a second. The machine was overloaded, and its host took 27 to 44% of the cores. Members reached 100,000 to 160,000, with their sending threads full. The desk called them stale throughout, as it should.
  That may not all be the machine's doing: there `pub` took 2.8 and 3.1 s over a million messages on the new recovery, in the quick profile, and 1.9 and 2.0 s in f6e956b's release.
