# Whose value a lookup gives

## The problem

`get` gave the value of the first publisher, by name, that was live, or else the first's. Three trials on real processes, each a few lines that a new user might write, gave a wrong value:

| Trial | What the screen showed |
|---|---|
| A watch expects `interlocking`. A trainee runs `put` as `desk-17` | `clear`, live and fresh, where the interlocking said `danger`. `d` sorts before `i` |
| `feed-a` dies, `feed-b` moves on, and 14 s later the desk's link blinks | `feed-a`'s old value, for as long as neither was live |
| `feed-a` dies, and `feed-b` deletes a train | The train, for good |

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| One publisher's whole picture for each topic | Publishers may divide a topic's keys between them, which was documented. When one died its keys would read as absent, and an empty berth is a worse lie than a grey one. This belongs to feeds whose members are declared |
| The last change to arrive wins | Two feeds of one source that are 20 ms apart give 1, 2, 1, 3, 2 |
| Stay with one publisher while it is live | A blink ends that, since publishers go stale and come back up to a heartbeat apart. A hung feed's `clear` would be live for those milliseconds |
| Refuse any value while publishers differ | Absence reads as "no such key", and two healthy feeds differ for a moment at every change |
| **For each key: the first to change it is shown until they agree. Another succeeds it only with a value that came later** | Chosen (`watch/arbiter.rs`) |

A key on which all agree has no state, so a topic with one publisher pays one branch for each change. On a shared topic a change costs a lookup in each other publisher's keys. That was not timed.

A difference clears `is_live` as well as setting `is_disputed`, so that a program written before there was such a field shows grey. The price is that two hot feeds are grey for their skew at each change. A desk that wants neither names one.

A watch that names publishers could have stayed open, with the names only preferred. But a stray's other keys would still reach the screen as live, and `Watcher` has no lookup in which to prefer anything.

## What each part gains

| Part | Test in `scenes/shared_topics.rs` |
|---|---|
| Named watches | The stray is not seen at all, and its death does not unsettle the watch |
| The first mover is shown | A count from two feeds up to 100 ms apart, with 1% loss, never falls in 24 seeds, whichever dies (fake clock) |
| Only a later value succeeds | Neither a blink nor the mover's death brings back an overtaken value |
| A delete is remembered while another has the key | The train stays gone, even if the desk learnt of it by a snapshot. A key that only the dead one had stays, grey |

## Wrong guesses

- Snapshots were first reported to the arbiter after each review. Two that were taken in one review then each looked like news against the other, and the standby lost its claim to succeed.
- A desk that starts while two live publishers differ was expected to choose alike every time. It shows whichever snapshot came first, as disputed. Nothing that it knows says which is right.

## Attacked by someone else

Five neighbours of the mended cases gave a wrong value, on the fake clock. Each is mended, and has a test in `scenes/shared_topics.rs`.

| Case | What a lookup gave | Mend |
|---|---|---|
| One feed hangs at `clear`. The other says `danger` while the desk is cut off for over a window, and later dies | `clear`, and live after the death | A snapshot of the same epoch shows a change, so it overtakes as a live one does. Being of any age, it still cannot undo another's delete |
| The primary dies at `clear`. The standby says `danger` and dies. The primary restarts, and says `clear` again | The dead standby's `danger`, not live, until the key next changed | A new epoch has put all its keys, and not only those that differ from the last's |
| One feed dies at `clear`. The other says `danger`, and restarts without the topic | The dead one's `clear`, not live | A stream that is removed takes its keys with it. Only a value that was not overtaken succeeds them, unless it went by `forget` |
| Of three feeds one is dead, at an old value. The other two agree, and then one says `danger` | The other's older value, if that had been first to the last change | The first of those that agree to move on is shown, whether or not a third differs |
| One feed hangs at `clear`. The other says `danger`, and then deletes the key | `clear`, disputed | A contest remembers whom it has left behind |

A count from two or three feeds that hang, die and restart at random, at a desk that is cut off, never fell in 400 seeds, before or after. The test runs 40.
With deletes, cuts of publishers and a stricter judge, which also faults a live value older than any that the desk holds, 158 of 2,000 seeds failed. That found the last two cases. After their mends 13 of 4,000 new seeds fail, 6 of them with a live value.
In each of the 13 a feed moved and then hung while it or the desk was cut off, so its older value was the last to arrive or came beside the newer. The desk cannot order those, so that search is not kept as a test.
A restarted feed that differs from a hung one is a newcomer too, so if it dies again the hung one's value is live.
After a long cut, a hung feed that is back in step first is live until the other is too: 0.2 s in one real run. The watch is not complete meanwhile.

## Dates

The last section's verdict, that a desk cannot order changes that a cut held up, was wrong: every message has an age. Each change on a shared topic now has a date by the desk's clock (`watch/dates.rs`).
A snapshot's is a span, from when its stream was last known to be whole, or its epoch began, to the last change or loss. Another's value takes over only if it is surely later. If it may be, neither is live, even after a death.

The search is kept this time, with cuts of publishers and the stricter judge, but no deletes (`a_count_neither_falls_…`, fake clock).

| Version | Failed |
|---|---|
| A dead publisher's first state disputes nothing, so that a stray's leaves no trace | 2 of 1,000: a hung feed's value was live beside a later one |
| It disputes too, and a snapshot is dated by its arrival | An older test: a spare that began with the desk never took over |
| **It is dated by the last change that it can show** | 0 of 1,400 new seeds |

The price is that a stray which has gone leaves its keys disputed in a watch that names nobody, until they are put again or it is forgotten. So does either of two that already differed when the desk began.
A shared topic's keys are stored twice, outside `watched_bytes`. The time that this adds to a change was not measured.

## Hand-overs, checked by someone else

A Python `LiveMap` that names nobody, and publishers of different names. Real processes on busy cores with a window of 3 s, one or two runs each. *Stuck* is the dead publisher's value, disputed.

| Hand-over | f6e956b | With dates | Now |
|---|---|---|---|
| They agree, or the successor starts after the other's end | Live | Live | Live |
| The standby was open all along, and loads 1 s after the other's end | Live | **Stuck** until it put the key again | Live in 0.17 s |
| A feed with members succeeds a plain publisher | Had no members | **Stuck,** whatever the feed put | Live in 0.18 s |
| The open standby takes over while the desk is cut off for 5 s | Live | **Stuck** | Live, on the fake clock |
| They differ as three desks begin, and the one with the older value is then killed | Live at all | | **Stuck** at two, and disputed at the third |

A first state was dated from its publisher's birth. But the desk hears the puts that load it, so each key is now dated no earlier than its last change that was heard, or else the topic's first. A feed's changes never reached the arbiter, and now do.
The search passed 300 new seeds after that. In the last two rows the desk heard no put. But in the first of them it knew that the standby's topic was undeclared or empty as the cut began, which bounds its dates.
That alone did not do: the dead publisher's values were dated up to the desk's lapse, and now are up to their last change.
The last row stays, as does a standby that had begun to load before the cut. To give the live one's value could show the older as live. The cure is a date for each key in a snapshot.

## An age for each key in a snapshot

A publisher now keeps the time of each key's last put, and a snapshot gives its age. A replica keeps each key's date, since another publisher of the topic may come at any time.
That replaced all the guessing from puts that were overheard, from catalogs and from empty streams. Only a delete that a snapshot reveals still has a wide span.

| Option | Verdict |
|---|---|
| Give the live one's value, as f6e956b did | Shows a hung feed's `clear` as live once the feed that said `danger` dies |
| One age for a topic, that of its last change | Any other key's change hides the order |
| **An age for each key** | Chosen. It adds 6 bytes to a key in a snapshot, 8 at its publisher and 16 at a desk |

Whichever snapshot comes first, the later value is live once the other publisher dies (12 seeds, fake clock). The search passed 400 new seeds.
If the later one dies, the key stays disputed, as it does at a desk that saw both puts. So it does if the puts were within about 3 ms, plus a thousandth of their age, which allows for two clocks' drift.

## The ages, checked by someone else

All on the fake clock, with a desk that is cut off for over a window.

| Case | Result |
|---|---|
| A says `danger`, B says `caution`, and in the cut A puts `danger` again. A then dies | **B's earlier value was live for good.** Mended, for a feed with members too |
| In the cut, a live publisher puts its value again to end a dispute with a dead one | **It stayed disputed.** Mended |
| A changes the key in the cut, and B changes nothing | **Open.** B is live as soon as the cut ends, and A only with its snapshot. Meanwhile B's earlier value is live. It is then disputed |

The arbiter was told only of keys whose values differed in a snapshot. It is now also told of those with a later date.
After that, a search with recurring values, deletes, cuts and deaths passed 600 seeds. It looks only once the desk has caught up.
In 300 more, a new desk met pauses, cuts, jitter or 30% loss as it fetched, and the earlier of two puts was never live after the other's publisher died.

## Derived at each lookup

Each mend above added a list to a key's contest, and each list was right only if every change reached it in order. The arbiter was rewritten to keep facts: who deleted the key and when, the order in which last changes arrived, and the put that is given.
Keys on which all agree have no entry, where every key had a date stored twice.

The search is `a_shared_key_never_goes_back_…`, on the fake clock. Two or three publishers put recurring values, delete, crash, close, restart and are cut off, as is the desk, and every 5 ms a lookup is held against the true dates.

| Version | Seeds that failed |
|---|---|
| Four lists | 8 of 40 |
| Derived, and not live while another is being caught up with | 12 of 150. As a cut began, one publisher went stale a heartbeat before the other, whose value was live for that moment |
| A value disputes until its publisher has been gone for 120 ms while another was live | 9 of 600. In one, a returning publisher's repeat of the given value did not raise its date. The others were put down to publishers that had only just begun or returned, so the judge counts one once the desk could hear it for 275 ms |
| With those | 1 of 1,200. A key that a restarted publisher lacked was dated up to its snapshot, and stayed disputed. It is dated by the restart |

Only the keys that a lagging publisher is known to have could be held back. That would spare a divided topic, but leave a hung primary's value live while its standby's first state is fetched.
A dead publisher's changes that never came count for nothing. Otherwise one lost packet at a crash would grey all of its standby's keys until each was put again.

## Limits

- Order is that of publication. A standby that lags by more than `behind_after` can still give an older value after the leader dies, since its change came later. Only numbers from the source can cure that.
- A desk that never saw the live publisher have a key cannot tell a delete from a divided topic. It keeps the dead one's, grey, until `forget`.
- A hung application's values are disputed only where another's differ. Alone, it looks live.
