# Lives that were not seen whole

**The problem.** Nine tests were expected to fail because a desk saw only part of a life, or none of it. Four were silent losses that we had called impossible to mend.
Each proof had a premise of our own making: that a false alarm is as bad as a silence. It is not. Promise 2 now comes first. All figures here are from the fake clock.

## A life that answered nobody, under a key

Its heartbeats are the same bytes as a recording's, so we gave no notice.

| Option | Silent loss | What a stranger with a recording can do |
|---|---|---|
| No notice, as before | Every such life | Grey screens while it plays |
| Always a notice | None | Leave open watches waiting, with a tape of any age, until the key changes |
| A notice unless its date is a minute behind the desk's clock | Every such life on a host whose clock is slow | The same, for a minute after that life |
| **The same, but behind every clock that has answered too** | Only if no life of that host has ever answered, and its clock is the slowest by a minute | The same |

The last costs one more field. A crash loop on a host with a wrong clock is the likely case, and its first life that answers shows the error. A date is compared with the last time that the socket was empty, so a long pause makes nothing look old.
The wall clock is read once, at open, so setting it later changes nothing. A tolerance of a second would have kept three tests of young recordings as they were, but would make promise 2 depend on NTP.

An old date could also have ended [the greying by a recording](bugs/a-recording-greys-a-screen.md). We left that: a deaf publisher with a slow clock would pass for current, which is worse.

## A life that nobody heard

The desk gets the same datagrams as from an empty bus, so the life cannot be named. The spell can: it is a gap in the lives of the epochs that have answered.

| Option | Why not |
|---|---|
| A `Loss` of `>` with no source | Every desk that starts before its publishers would get one, and so would each run of a job on an idle bus. `sub` would give 3 in the README's first example |
| That, but only if the next life's birth was missed, which proves a cut | It misses the case in the test, where the cut ends before the next birth |
| `Deaf` alone, as before | It does not say whether a witness has accounted for the spell, and a paused desk never gets it |
| **A new event, `Blackout`** | Chosen. Programs that stop at a loss go on working, and one that knows that a publisher should have run can take it for one |

We had meant to build it on `Hush`. That begins at the next life's birth and counts hosts, so one time and the feeds' own lifetimes were simpler. Gaps under half a second are not told, or each quick restart of a lone publisher would be.

## A later subscription

We kept whether the desk might have been cut off, by counting hosts, and asked witnesses about the rest. Two hosts on the desk's side defeated that, and a witness on that side sees the feed "end" at the cut.
Now the doubt stands until the feed is heard or replaced, and each new subscription that could match gets the notice. That removed a field and three functions.
The notice comes at once. After a window, as before, one dead feed would have greyed every screen for 10 s at each subscription. The price is a needless notice when the feed really is dead.

The review proposed one list of doubts for all of presence. Each cure here was smaller without it, so it was not built.

## False alarms

A heartbeat gives the time of its last end (up to 6 bytes more), so a new desk no longer asks about a single old one. We guessed that this was enough, and the test's third draw still failed.
So a sighting also gives its age (3 bytes), and all twelve pass. Each of the next two ends one test's failure by itself.
The first after a stop gives the stop's length. If that one is lost, the doubt is as before. A life that closed without answering replaces an elder that has been unheard for a window.

## Two tests that asked for too much

**`nor_for_a_second`** wanted a successor's messages 1 s after a failover in which the old life is heard, lacks one message at the desk, and answers nothing.
`a_deaf_life_keeps_its_turn_before_its_successor_if_it_answers_again_within_three_seconds` is the same run up to that moment, and then wants the old life's message, as promise 3 does. Epochs may not mix, so no desk can pass both.

**`nor_does_one_that_takes_six`** wanted every message from a publisher whose requests take 6 s, with a window of 10 s and no key. What is published between the call and the desk's joining of the lane can only be fetched.
A first request may be forged, so it may draw no messages: they could be aimed at a bystander. The second arrives at 12 s, when the first 2 s have expired. That is the loss now, and the new test holds it there.
Strictly, that test's first message comes after 100 ms, so a desk could pass it by joining every lane of every publisher before it knows their topics. That would put the whole bus on each new desk's link, and still lose a message sent at the call.
