# A check of the tests and promises that changed after 9a082615

A reader who wrote none of the changes compared 9a082615 with 3d8e4948. Nothing was built or run.

## Less strict

| Test | What passes now | Verdict |
|---|---|---|
| `whatever_fails_no_train_is_shown_wrongly_…` begins with a story that always fails | Its 2,000 worlds no longer run. The six worlds that fail by the looser rules below have no test | Wrong. Give the story and those seeds an expected failure each. Done since, with a search in place of the six seeds, which had been dealt anew |
| The checker's `Late` | An exact notice within a second of `Back`, if an open one named its messages in time | Right, by P74. Three cases test its bounds. Only the simulator reports `Back` to it |
| The checker's claims at a notice for `>` | An earlier visit of a stream no longer awaits a message | Right: the latest visit is still judged |
| The checker's `past_breaks` | A message that was scheduled within a subscription, and published between two, is not awaited | Right, by P73. It goes by the latest time at which that can have been published, so it can excuse a little more |

## The members' new searches

They set `asks_only_the_possible`, with [six allowances](proving-lives.md#the-argument-checked). The name claims too much: a desk could avoid some of what they excuse.

| Allowance | Could a desk avoid it? |
|---|---|
| A replay after a close, at a desk that was not told of the dead member | Often. It is excused even where the closing member had heard the dead one, which is mended and has a story. Every world also has a bystander that could tell |
| In the same row: what is published before a new desk can hear any member | Yes, if that member is heard later or the bystander heard it. An open notice would do, and P19 asks for the messages. The search asks for neither |
| A notice for `>` stands for its whole outage | Nothing to avoid. An open notice has no end, and 12 s was the test's own mistake |
| The last kill waits until every member is level | No: nothing can then be live. To wait after the kill would have kept the workload |
| Numbers begin again with no `Retired`, after a train ended between two subscriptions | Yes, by telling `Retired` after an old message that is read late. P73 does not owe it, but P84 has a reused name follow one. The excuse holds once, for that name |
| An `Overtaken` notice names a number that an earlier run delivered | No. But the check is off for good after any close, so it also misses a number of the same run. Compare with what came since `NewEpoch` |
| The first `NewEpoch` after a close may be the closed run's | Nothing to avoid. If that `Closed` never comes, the excuse passes to a later one |

## Arguments that no fix is possible

| Case | Verdict |
|---|---|
| [A dropped topic, with every request 800 ms late](bugs/requests-queue-at-a-starved-publisher.md) | Right. With no common clock, a delay on the way out looks like one on the way back, and P21 wants opposite things in the two. A notice in place of the messages would give up ones that are owed and at hand |
| [`TooOld`, if every hello has waited](bugs/a-young-hole-follows-an-old-one.md) | Right, for the same reason |
| [A new watch that hears nobody](bugs/a-watch-is-fresh-without-an-unheard-publisher.md) | **Not impossible.** The two desks do get the same datagrams, but "not fresh" is a safe answer for both, and no promise makes an empty bus fresh. Only an assertion in the setting up of another test stands against the fix |
| [A close against a crash, within a cut](bugs/a-clean-restart-in-a-cut-freezes-a-feeds-state.md) | Right with no witness, and stale is then the safe answer. It is not a proof for the expected failure's first case, whose new members start while the old ones linger, and could tell |

## Promises that are narrower

| Promise | What changed |
|---|---|
| P3 and P39, repair | Healthy desks go first again. Desks whose backlog does not fit beside the feed lost twice as much in one real run, and copies can starve |
| P31, an old recording brings no notice | One of a host that the desk has not met now brings `Blackout` |
| P33, no false `Silent` | A slow application can be told of a silence a second after its end |
| P33 and P99, a renumbered path | A life on two LANs that is heard only from an unlisted address is `Silent`, even for open topics. P69 needs that for listed topics alone |
| P63, `close` | The guide now counts only a bridge's cards, or its veths if it has none. That is more than 9a082615 did, and less than the promise |
| P71, each number once | After all members crash, a new run's messages pass for a replay until one differs, and the topic is current meanwhile |
| P129, `replay --onto` | `--from` adds a stale spell of 1 to 3 s where publishers differed. A notice for `>` can be 2 s late |
| A routed publisher's wait for its turn | Up to 7.5 s with a short window, where it was three quarters of that |

A slow watcher's changes now expire, which P44 and P89 allow. `docs/performance.md` no longer has figures for 32 bytes, or those with a key.

## The narrowings of [the last check](changed-tests-after-a3cc20fb.md)

| Promise | Now |
|---|---|
| P32, P69 | Undone |
| P2, P31 | Undone for a host of which a publisher has answered. Otherwise the crash brings only `Blackout`, which has an expected failure, and a paused desk still gets the false notice |
| P5, P6, P11 | Undone for a feed that fits its link. One that outruns it for a quarter of a window still takes turns |
| P41 | Nine tenths, where it was three quarters |
| P46, P54 | As they were. P46 has no expected failure |

## At least as strict

- **As exact, for a new answer.** Two tests of silences now want them told. The probe `java-closes` wants only the publisher closed that its program closed: P118's "closes when collected" is Python's, and the changelog has the step.
- **Stricter.** These are replay's judge, which has three checks on `>` and judges a stand-in's notice by those, `desks_get_a_notice_for_the_unnamed_topics_…`, and `keys_that_differ`.
- **Harnesses.** Scenarios give a boot clock and each datagram's wait, and the simulator reports overflow at each read, all as the library does. The scheduler's two old tests keep their figures, for lanes that outrun the link. Old seeds keep their draws.
- **Marks removed.** Each such test has its old demands. `no_notice_is_late_in_any_draw_…` needs the new rule for `Late` in one draw. The deaf publisher's test passes only because both lives share a host, and the other case is marked.
- **Marks added.** Each is on a new test, and the README names every expected failure. Six of its known issues have no test, two of them wrong answers, and others have only a script or a scene.

## Tests that a slow machine or a new draw could fail

| Test | When | Cure |
|---|---|---|
| `watch_gives_3_only_if_its_link_was_down_…` | The desk stalls for the whole linger of 2 s, and misses the close | Linger for longer |
| `watch_gives_3_if_it_is_stopped_while_cut_off_and_0_if_not` | The publisher stalls for the 2 s that `watch` waits, and 3 is then right | None within the test |
| Any that runs beside `no_notice_is_late_in_any_draw_…` | That takes every core, for some 14 core-minutes | Run it apart from tests on real clocks |
| The members' two new searches | Any change of packets deals their 240 worlds anew, and 1 in 500 fails | Mend those worlds |
| `trains_come_and_go_…`, an expected failure | It fails in about 5 worlds of 2,000. In two the alarm is true, so it may also outlast its bug | A story for the false alarm |
