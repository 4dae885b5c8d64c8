# The tests that changed after 0d76491d

A reader who wrote none of the changes compared the names and bodies of all Rust tests at 0d76491d and 6bb86e97, and then followed later commits.
Sixteen names had gone, and 102 tests had changed. The diffs of the judges, the bindings' tests and `outside/` were read too.

## Two holes in judges, both closed

| Judge | What it let pass | Now |
|---|---|---|
| The members' reader (`trains/reader.rs`) | When the older of two overlapping subscriptions ended, its backlog was no longer owed. A silent gap there would have passed, which the old judge caught | The backlog stays owed unless the call's notice covers it. A spoilt desk shows this, and passed before. The stricter rule found no bug in the bus |
| `outside/check.c` | One expired message excused every `Overloaded` notice that came a window later, for the rest of that life. No test covered the rule | It needs a whole window of losses just before. Two of the five new cases fail with the old rule |

A first attempt at the reader kept the old start for every name. That took a harmless `Overtaken` notice for a false one. A second forgot that an `Unsubscribed` notice for `>` covers unknown names.

## Sixty desks behind a lossy link

`sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing` became an expected failure after twelve seeds. Here are 24 more, simulated, with the same world for 8 s:

| | Seeds in which desks with no fault lost messages | Messages that they lost | Most in one seed | Broken promises |
|---|---|---|---|---|
| 0d76491d | 18 of 24 | 29,108 | 5,674 | 0 |
| After the changes to catch-up and requests | 20 of 24 | 56,383 | 10,962 | 0 |

So the bug is old, and the test passed by luck. **The losses may have doubled, though.** The seeds scatter too widely to be sure.
The test's ceiling is four seeds of four, so it catches a broken promise and no growth of the loss.

## The test network's bridges

Desks' ports are now isolated from each other, so a bridge no longer copies each membership report to them. A snooping switch does not copy those either (RFC 4541), and a filter already dropped the copies.
Real switches do not isolate ports by default, but desks send nothing to each other. So the same packets arrive, and only the lab's own CPU falls. That is fair, but it is not the bus's gain:
figures from before 8b642b4a and after it do not compare on full cores.

## Weaker than before

| What | Why it stands |
|---|---|
| Members' random worlds: 200 seeds with one fault at a time, and 900 with any. There were 2,000 and 4,240 | Time. They have more kinds of fault, and no expected failures are left |
| `Behind` is now expected as a new run begins, and allowed when members start together | A false alarm on the safe side. The design does not call for it |
| `HeldTooLong` spares a gap that an ended, more patient subscription was owed | The documents and an older test say so |
| Over the real protocol, the oracle cannot see into the merge. `NamedWhatItHad`, `HeldTooLong`, `KnownBehindButCurrent` and `Forbidden` apply only to the pure merge. Exact notices for `>` or with the cause `Refused` are not held to an order, and `Removed` is not judged on a guarded topic | These are allowances. The old judge had more |
| The simulator's judge allows `Overloaded` after a window of exact notices of any cause, on any topic of the desk | The notice is a deliberate change to promise 3. The rule is wider than that promise |
| A notice for a feed may be exact where it was open, may hide a retirement, and needs 330 ms in one test where it had 30 | The merge by position |
| The bindings' tests of `Disagreement` have the desk meet both members first. A restarted member in the command's test of two LANs no longer replays | A desk fetches no copy of what it has had. The simulator covers replays |
| `record-on-starved-cores` no longer has members load before they are complete | A load is no event now |
| `fuzz_members.py` and `fuzz_trains.py` are deleted | `outside/finds/stress` replaces them, but for `publishers_file` on real processes |
| The ration no longer promises a busy desk all its requests, and exempts ten desks | Its credit for data is gone, and publishers pace repeats. The exemption keeps `a_small_bus_never_runs_short` true at the lower rate |
| The test of a crowd's reports begins to count after 12 s, not 4 | It is new, and at 4 s it counted 1,303 against a limit of 1,300. The time that the rate takes to settle is untested |

## As strict

The other ports keep their scenes, seeds and limits. Apart from the sixty desks, every expected failure that changed became an ordinary test.
Of those, a topic that one member retires and another keeps now raises an alarm and is not live, as designed. The other deleted tests covered code or inputs that no longer exist.

## Not checked

The self-test of `outside/` on real processes was not run, and neither were the ported scripts. The new checker in `outside/finds/stress`, the C and Rust helpers of `outside/finds`, and tests that are wholly new were not read.

After this reading, `when_fetching_gains_no_ground_the_lanes_rerun_what_was_missed` became an ordinary test with the same world and limit. It passed on its own seed and 24 other draws. Which change cured it was not traced.
