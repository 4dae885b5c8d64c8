# One judge of real processes

## The problem

[The audit](audit.md), a crate of 5,800 lines, and `outside/` both held real processes against the promises. Each had scenes and limits that the other lacked, so neither could be trusted alone,
and every new event had to be taught to both. The audit also linked the bus's own crates. `outside/` was kept, since it shares no code with the bus and also drives Python and Java.

## Rule by rule

Where the limits differed, the stricter now holds, but for [those listed below](#checked-by-someone-else). *New* and *tightened* say what `outside/` gained. A selftest spoils a good record for each new rule but `unexercised`.

| The audit's | In `outside/` |
|---|---|
| Numbered | `exit`: a publisher checks each number. New: after a refusal too |
| Genuine, InOrder | `content`, `phantom`, `order` |
| Wanted | `unasked`, new for notices, `Behind` and `Current`. New: `ends-late` |
| NoSilentGap | `gap`, `tail`, `tail-unnamed`, `unfinished`, `life-untold`, `rewind-*` |
| ExactNotice | `early-loss`, `epoch`, `open-after-close`. `phantom`, new for a notice that comes before its message, or begins past the end |
| NoHistory | New: `starts-early`, at 100 ms where `unasked` allows 250 |
| SilenceTold | `silent-untold`, tightened from 550 ms to 500 |
| SilenceTrue | `silent-false`, which now wants 200 ms of trouble and not just any. `back-late`. New: `out-of-turn` |
| FullWindow | `early-loss` and `close-short`, without their 20 ms of slack |
| Repaired | `healthy-lost`, `needless-loss`. New: `unrepaired`, in the scenes that were the audit's |
| NoStall | `stall`, at 0.6 s where the audit allowed 1 |
| RefusedOnlyWhenFull, Bounded | New: `refused-early`, `unbounded` |
| NeverWaits, Survives | `publisher-waited`, `exit` |
| Undisturbed | `healthy-late`, new for changes of state. `slow-recovery` and `join-late`, with the audit's shorter allowances in its scenes |
| Spared, CaughtUp, Prompt | `healthy-lost`, `slow-recovery`, `healthy-p99.9`. The last allows 50 ms, where the audit added the queue and up to 200 more |
| Announced, Unmixed | `epoch`, new for a reused epoch, and for `Silent`, `Back`, `Closed` or an expiry outside one |
| Ended | `end-untold`, `open-after-close`. `no-open-notice`, new for `>` and for streams of which nothing had come |
| Twins | `false-conflict`. New: `conflict-untold`, and the probe `twins-know` |
| NeverYounger, LittleOlder | `age-young`, tightened from 100 µs to 10. `age-old`, from 100 ms to 50 |
| BehindTold, WarnedFirst | `behind-untold`. New: `behind-unknowable`, `old-unwarned` |
| BehindTrue, Alternating | `current-untold`. New: `behind-false`, `out-of-turn` |
| AnswerTrue | `lag-small`, tightened from 2 ms to 10 µs, and new for a wrong or missing answer |
| DeafTold, DeafTrue | `deaf-untold`, from 600 ms to 550. `deaf-false` and `back-late`, from 1.5 s to 1, and new for a false cause. `blackout-untold`, new for its length. `blackout-false` |
| DetourTold | `unicast-untold`, from 1.1 s to 1. `multicast-untold`, from 2.5 s to 2 |
| MapTrue, EveryChange | `state-wrong`. `state-order`, new for an `InStep` that skips |
| StaleTold | `stale-untold`, from 300 ms to 275, and at every recorded poll |
| LookupTrue, Heals | New: `lookup-wrong`, `fresh-untold`. `state-late`, `screen-stale` |
| SyncedTrue | `synced-false`, new for a missing topic or publisher, and for screens |
| Private | `key-leak`. `phantom`, with new impostors. The probes `spoilt-datagrams` and `buses-stay-apart` |

Its scenes are `dealt-medley`, `-crowd`, `-tight-crowd`, `-catch-up`, `-unicast`, `-state` and `-old-screens` (its `slow`), each with a key and without, and the thirteen `dealt-narrow-*`.

## What is not the same

- The audit's clients called Rust. These call C, which wraps it, so a Rust `Batch` read slowly under faults is left to `crates/lineside/tests`.
- Streams of several topics, messages of under 80 bytes, `has_twin`, another bus's name and what can be read on the wire are checked by probes, with fewer faults around them than in the medley.
  Patterns with `*`, and `flush`, are not used.
- The medley's desks have hosts of their own, as `shared-hosts` covers the other case, and its elder twin is not paused, as `twins` covers that.
- The audit subtracted starvation from each wait, and called a run with over a fifth of it unproven. `outside/` allows for it only in `age-old` and `starts-early`, and calls a run `STARVED` if a rule on time breaks.
- `unbounded` allows for the wait behind a stopped publisher's backlog, since a window now begins at first sending.
- In the audit's scenes, `epoch` excuses an open notice after several faults that add up to a window, or one that strikes before the first answer.
- `recording-believed` gained one exception: the notice for `>` of a life that a new desk's rewind reaches. No older scene had restarted a desk just after a publisher's crash.

## First runs

Real processes, mostly once each, on six cores of a busy machine. The canaries overslept by 11 to 779 ms, so these show whether the rules misfire, and say nothing of speed.

| Scenes | Result |
|---|---|
| The seven selftests | Every spoilt record is caught. One broke `healthy-p99.9` |
| The three new `lans-*` and the four `members-*` | One passed, and six broke only `healthy-p99.9`, with 54 to 84 ms |
| Twelve older scenes | No new rule broke but those on time. `churn-faults` had three `notice-too-wide`, not traced |
| `dealt-old-screens-key` | `silent-false`, in both runs. In the first, a slow application got a true `Silent` in its turn among the messages, 1.7 s after the publisher was back |
| `dealt-unicast` | **Desks with only `peers` and no fault lost messages** in both runs, and on f6e956b too. Cores were full each time. Not traced |
| `dealt-catch-up`, `dealt-narrow-uplink` | Starved |
| `dealt-medley-key` | It collapsed twice, with every core full. Among its breaches were `life-untold`, `named-only`, `no-open-notice` and `recording-believed`, which may be the judge's or the bus's |

[Later runs](outside-runs.md) have the other 22 `dealt-*`.

## Checked by someone else

Both judges were read side by side, the audit as of 3122b6dc. No scene was run, and the probes and the scenes' loads were not compared.
**`outside/` was not yet as strict as the audit.** The limits in the table above were right, but several rules applied in fewer cases.

These were mended in `judge.py`, and tried only on made-up records:

| Rule | What passed |
|---|---|
| DeafTrue | Any `Blackout` at all, once the first publisher had begun: that birth always counted as its cause. Its length is now held to the longest spell unheard, and a second |
| Twins | A `NameConflict` before the twin began |
| SilenceTold, DeafTold, DetourTold | No notice was due for up to 7 s after a desk's pause. In `prompt` scenes it is now 1 s |
| Heals | A map had up to 8 s after a fault, and 15 after a publisher's pause. In `prompt` scenes it now has the audit's 5. One that is level but still `Stale` has 2 s more |

These were left open, the worst first, and [closed later](#closing-the-ten).

| Rule | What passed, and had not in the audit |
|---|---|
| NoSilentGap | **A skipped message among the last 250 ms before its topic is dropped,** though a later one was delivered. `find_debts` does not count it as owed, so `gap` never sees it |
| NoSilentGap, Repaired, Undisturbed | **At a desk that is later killed, a tail that never came,** even of an epoch that was closed or replaced long before. `settle` judges tails only if the desk ended cleanly |
| Ended | An open notice after a close that was heard, at a desk with a pause or a network fault at any time in the run. `open-after-close` is off there |
| ExactNotice | An open notice of a living publisher after 8.2 s unheard, or after the desk's own pause alone. In `prompt` scenes loss, a slow port and a slow application count towards the window too. The audit wanted 10 s of cuts and pauses, one of them not the desk's pause |
| ExactNotice, Unmixed | After a crash, a notice for `>` at a desk that asked only for names that it knew, or that notice again and again |
| Announced, Unmixed, ExactNotice | A life that ever has a twin is excused from its birth, not from the twin's. It may be announced twice, and so may one that was unheard for a window |
| BehindTrue | A `Behind` of `>` with no cause, if it ends within a second. At a desk with no multicast it need never end |
| Undisturbed | Lateness for 1.5 s after a new life at a desk with no multicast (0.5 before), for a second around each `Unicast` at a desk in a tunnel, and for up to 14 s after a publisher's pause (10 before) |
| A run that proves too little | The audit wanted each rule put to the test, and a start on time. Its medley had to bring expiries, open notices and a conflict, and its state scene a removal and maps out of date. A catch-up needed half the desks in arrears. `unexercised` reads only counters |
| The judge's own tests | The audit's 21 tests of spoilt records ran with the other tests. The selftests need root, and run only in `make outside` |

## Closing the ten

Each rule was read again in the audit's source, and given its limits there. `outside/test_judge.py` writes what a perfect bus would hand to one desk, and spoils that. It needs no root, and takes 5 s.
Of its first 56 cases, the judge as it was failed 20, which cover the first eight rows. The ninth is `exercise.py`, and the tenth is that file itself.
Spoiling real records, as the selftests do, was not chosen: most of these need a kill, a twin or a pause of a window, and so a scene each.

The records of fourteen real runs were kept from before the change. The new judge gave the same verdict on those of plain subscribers.

**An eleventh was found.** A twin's open notice accounted for all that it ever published, so once it was back, a gap passed for a notice, and no delay counted. Its true `Behind` was then called `current-untold`, as in `twins`. It now owes everything again, as in the audit. If it then crashes, delay counts only until that.

**Two rules misfired on real records, and were narrowed. Nobody else has read these changes.**

| Rule | What it wrongly broke | Now |
|---|---|---|
| `order`, in `prompt` scenes | A desk with only `peers` was mute for 12.7 s, so had no copies. It got an open notice of a publisher that was lingering, then `Back`, and then the exact notice. The promises say so, and the audit allowed it | A lingering epoch may resume too, after ten seconds of eleven unheard |
| `named-only` | A desk was killed 7 s before its publisher closed, and the two had never been able to talk | It needs a close in the desk's lifetime. `life-untold` still covers the rest |

Still less than the audit: it counted the cases that each rule had judged, where a scene now lists the notices that it must bring. The rules on state, members and two LANs are spoilt only by the selftests, which need root.
