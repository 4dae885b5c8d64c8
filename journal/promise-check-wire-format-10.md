# Checking the promises after wire format 10

Between 72cf84a4 and 9d7d4cf5, `unsubscribe`, open notices, rewinds, listed peers, scopes, `close` and the behaviour of overloaded desks all changed.
Over a third of the bugs in the check before had been regressions. So someone who wrote none of these changes listed what is promised about them,
recorded real clients while nodes failed, and held the records against that list.

No run showed a duplicate, a wrong order, a mixed epoch, a silent gap or a wrong picture. Short scenes found three wrong or misleading answers, of which two are fixed.
**The runs prove little about time or about losses with a notice,** because the machine was shared and mostly full.

## What is promised, and what held

"Breaches" are of the 17 runs below, unless a row says otherwise. The wording is in [promises.md](../docs/promises.md) and the guides.

| Promise | Trials | Breaches |
|---|---|---|
| Messages are whole, in order and not repeated, and epochs do not mix | 17.8 million deliveries | 0 |
| No gap is silent | 19.1 million owed messages | 0 |
| An age is never too young, and an old message comes only after `Behind` | 17.8 and 7.2 million | 0 |
| A topic that lacks a message is `Behind` | 16.0 million polls | 57 at a twin that had been taken for dead, which is a stated limit. 51 on feeds with members, not traced; seed 202 had 42, and 3 at 72cf84a4 |
| A map in step is one that its publisher had, and no change is skipped | 201,000 pictures, 1.8 million changes | 0 |
| Nothing is called expired within its window | 1.2 million | 0 |
| `unsubscribe` stops delivery at the call | 15.9 million | 174 messages, where those that were traced were of retired topics (find 6). The later runs excused those |
| What a dropped topic was still owed gets one `Unsubscribed` notice | 753,000 messages, 23,700 notices | 0 |
| A topic that is current nearly always gets none | 22,300 notices | 134, in five runs on full cores, where desks did lag |
| A stream that is a window late gets an open notice | 697,000 messages | 0 since `Overdue` exists. One of the three runs before that had 22,596 |
| `Overdue` needs a cause | 8,900 notices | 25 at a desk with no fault, which full cores had made 11 s late |
| A rewind that falls short says so | 939,000 messages | 0, but see find 1 |
| A crash is `Silent` within 500 ms, and has its open notice after a window | 365 and 278 | 10 late on full cores, and 0 |
| A publisher's end casts no doubt outside its scope | 1,206 notices | 1 (find 7) |
| `publish` does not fail, or wait 250 ms | 6.7 million | 10 waits, in one run on full cores |
| Nothing is lost where neither end has a fault | 17.5 million | 1,307 with notices, in three runs whose cores were 94 to 100% busy |
| A receipt confirms no desk that lacks a message, and counts each such desk as lost or unheard | 24 closes, 144 desks with 14 kinds of fate | 0, but see find 3 |
| A listed peer counts only once it has answered | About 25 scenes with the command | Finds 2 and 4 |
| Formats 9 and 10 name each other, and deliver nothing of each other's | 3 scripts, with 72cf84a4 as the old release | 0 |
| Memory limits, trains through a router, and recordings | The scripts below | 0 |

The checker also reported 441 messages from before their subscription. Those that were read came behind a deep queue, where a start errs early by the delay.
It reported some 140 notices that began too early, mostly for rewinds, and 316 open notices after a close in two runs on full cores. Only a few of the first kind were read.

The linger steps, resting epochs, naps and the spool promise no new answer. They were in force in the runs that followed them, and trains were on in six. Their figures were not checked.

## The runs

Each run had 3 to 12 sources with Zipf topics and keyed state, 11 to 27 subscribing processes, and 1% or 3% loss at every host, for 35 to 45 s. Every client used the C library and recorded each call and event.
Processes were killed, closed, paused, hung and starved. Hosts were cut off in one direction or both, and put behind deep queues. Desks dropped and renewed topics, and rewound by up to 60 s.
The driver and its checker share no code with the bus, and are not part of the project. The new rules on `unsubscribe` and `Overdue` both fire on 72cf84a4.

| Commit | Seeds, on four cores of their own | Seeds, on shared full cores |
|---|---|---|
| bb3fd6e6 | 201, 202 | 203 |
| 5e1050e1 | | 204, 205 |
| f88ec21e | | 206, twice |
| ebb50130 | | 207, 208, 209 |
| 53f70342 | | 211, 212 |
| b640b8b0 | 213 | |
| The receipt, just before it became fdb71ab6 | | 214 |
| 9d7d4cf5 | 215, 216, 217 | |

Together they had 1,407 faults and 6.7 million calls to publish, at 1,200 to 32,000 messages a second. Builds had no link-time optimisation.
Even the cores of their own were 70 to 94% busy, and overslept by 24 to 74 ms. Only seed 215 broke no rule at all. The commits after 9d7d4cf5 had no such run.

**Losses with notices after a fault remain.** Eleven runs lost messages that had 2.5 s or more of their window left when the fault ended. In seed 213 a publisher with 1,600 messages a second was mute for 11 s.
A desk with no fault then stayed at the window's edge for 3.6 s, and lost 7,421 of them, counting those that the publisher's crash then took. 72cf84a4 lost messages so on seeds 201, 202 and 206. It was not traced.

**A wrong guess.** Seed 202 lost far more at bb3fd6e6 than at 72cf84a4, and its healthy desk's median delay was 440 ms against 44. That looked like a regression, but the builds and the noise differed.
In four pairs of runs with no fault and like builds, the new one was slower twice and quicker twice. So nothing is shown either way. Its desks did miss a fifth as many packets, or fewer.

Feeds with members still repeat open notices, and gave 35 messages after a `Retired` in seed 209. [Their merge is being replaced](merge-by-position.md), so this was not traced.

## Finds

Scripts are in `outside/finds/tools`.

| | What happens | At 72cf84a4 | State |
|---|---|---|---|
| 1 | A rewind over a crash was `Current` about a second before its notice, so `sub --rewind` with `--count` or a short `--timeout` gave 0. `a-rewind-over-a-crash-is-current-and-gives-0` | The same | Fixed by 9554df20 |
| 2 | Closed, lingering publishers on a listed host hid one on another port. `get --peers` printed one key of two and gave 0, in 17 calls of 24. `a-lingering-publisher-hides-one-on-another-port` | The same, with no count at all | Fixed by e1a44157 |
| 3 | `pub --min-desks 1` gives 0 though no desk got its message, beside only a watcher, or a subscriber that began after the last message. `min-desks-counts-desks-that-got-nothing` | No receipt | **Open** |
| 4 | A desk hears a publisher whose host it lists as 127.0.0.1, or by a second address. `get` fails, and `sub` gives 3. `a-listed-address-of-a-heard-publishers-host-never-counts` | Gave 0 | **Open, a regression** |
| 5 | Dropping 2,000 topics with 470,000 messages waiting takes 1.9 to 2.0 s of calls (three runs). `core/dropping-a-backlog-is-slow-or-silent` leaves 3 s for them, and could not judge in three runs of four | 0.1 s (one run) | **Open, a regression** |
| 6 | Waiting messages of a topic that is known to be retired still come after `unsubscribe`, though no `Retired` follows. promises.md does not list that kind | All came | **Open** |
| 7 | A desk that had just started got a notice for `>` of a closed epoch outside its scope (seed 216). It was seen once, and has no script | No scopes | **Open** |
| 8 | A recording brought two notices for `>` where the documents said one. An `Overdue` notice could begin before messages that were delivered | Neither | The documents now say so |

Three changes may surprise a user, though they follow the documents. `pub` with `close_linger=0s` gives 3 beside a healthy desk. So does a `pub` whose desk has rewound past the window.
And `sub --rewind` gives 3 if any publisher with no scope came and went in that time, but 0 if a `Blackout` is all that covers a crash.

## The scripts of earlier bugs

All 157 scripts of bugs that were fixed before 72cf84a4 were run once, at commits from bb3fd6e6 to ebb50130. Those that failed on shared cores were run again on cores of their own, at commits up to 9d7d4cf5.

- 154 behave. Eight of those did so only on cores of their own, and one only once it was given the static library.
- Three demand delivery after `unsubscribe`, which has been given up on purpose. Two of them have ports in `outside/finds/core`. The third, on the counter `messages_too_old`, has lost its trigger.
- After the receipt, at 30d48a31, 96 scripts on networks, members, replays and `close` all behave.

Of 154 scripts in `outside/finds`, at ebb50130 and on shared cores, 133 behave. Seven could not judge. Five of those need an older release, and with 72cf84a4 three behave. The other 14 showed their bug:

| Folder | Shows at 72cf84a4 too |
|---|---|
| `tools` | `onto-falls-behind-with-a-busy-standby`, `doctor-fails-a-sound-desk-for-a-publisher-on-one-lan`, `get-with-peers-leaves-out-a-hosts-seventeenth-publisher`, `close-succeeds-though-one-of-two-cards-is-pulled` (behaves since the receipt) |
| `core` | `desk-with-peers-slows-anothers-catch-up`, `copies-keep-a-paused-feed-behind`, `a-paused-desk-makes-a-dead-lan-cost-another-messages`, `a-later-runs-topic-comes-in-the-epoch-before`, `a-clean-restart-in-a-short-cut-freezes-a-feeds-state`, `a-rewind-after-a-rolling-restart-ends-a-live-topic`, `two-runs-in-a-cut-pass-for-one` |
| `clients` | `pythons-list-loses-what-its-poll-returned.py` |
| In some runs only, of both builds | `core/a-feed-of-many-topics-never-arrives`, `clients/quick-lives-of-a-name-come-out-of-order.py` |

Later commits aimed at the scripts on a seventeenth publisher and on a dead LAN. Those were not run again here.

## Breaches in `outside/`

`recording-believed` in the scene `recording` was the judge's. It allowed a recording's notice until a second after the playing, where 2 s were promised, and now a window is.
The new rule follows that promise, and also fails a notice that is early. The scene `recording-outlived` keeps its desks until the notice is due. A second reader has checked the rule.

`dealt-medley` was run once at 9d7d4cf5. Eight cores were too few, with noise of 275 ms, so it broke many rules on time and loss, as at 72cf84a4. One example of each of three other rules was read:

| Rule | What the record shows | Whose |
|---|---|---|
| `order` | A desk woke from a pause and made several subscriptions, one with a rewind into a crashed epoch. It got that epoch's notice for `>` twice, 117 ms apart | Probably the judge's: each new subscription may bring one, and the judge expects it only after the first notice |
| `recording-believed` | A rewind began 67 ms after an epoch crashed, and got its notice for `>` | The judge's: a witness can date a crash only to a heartbeat, and the rule has no slack |
| `life-untold` | An epoch lived for 331 ms, and a starved desk got only its notice for `>` | The machine's, as far as one run can tell |

Those rules are unchanged. `no-open-notice`, `unasked`, `named-only`, `unbounded` and `behind-unadmitted` did not break in that run, and are still untraced.
