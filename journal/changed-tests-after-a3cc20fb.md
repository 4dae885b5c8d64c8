# A check of the tests and promises that changed after a3cc20fb

A reader who wrote none of the changes compared a3cc20fb with a9dfb442. Nothing was built or run.

## Less strict

| Test | What passes now | Cure |
|---|---|---|
| `step` in `two_lans.rs` polls only between the publisher's batches | The publisher's thread loses its core between the two LANs, and a desk waits for a repair. No assertion changed, but the timing did, and the cause is a guess | List it in the known issues, with a test on the fake clock |

## Promises that are narrower

| Promise | What changed |
|---|---|
| P2, no silent gap | Under a key, a deaf publisher with a slow clock crashes with no notice at a desk that has known a sounder clock. At a3cc20fb it had one, and at 6b633558 it had none. [The argument](recordings-and-slow-clocks.md) that this case and P31 exclude each other is right. The case has no expected failure |
| P31, an old recording brings no notice | It still brings one at a desk that is paused, or has never had a publisher. The second has no expected failure |
| P46, `Synced` | A watch of members stays complete for up to `behind_after` while a new topic is not yet in step |
| P69, who may publish | A publisher whose host is renumbered is heard from an address that is not listed |
| P5, P6 and P11, one desk affects no other | On a full link, backlogs and copies slow new messages. A publisher also waits for the only port of its bridge |
| P41, the budget | The desks of one address are admitted to three quarters of it, though nobody else asks |
| P32 and P54 | A silence that ends unread is not told. Java's poll ends after a second |

## Found less strict, and mended since

| Change | What it let pass | Mended in |
|---|---|---|
| A notice for `>` settles what follows a `Retired` | A reused name that stayed current and empty until the crash | ef99cd0a |
| The counter of `unsubscribing_looks_only_…` moved | A search of the whole backlog | ef99cd0a |
| Two rules go by when a message was published | The run's longest stall excused a silent tail at other times. The slack is now the worst lag within 100 ms of the schedule | 5452c74b |
| `loss_notices_are_on_time_at_a_port_…` passes on its own draw | The draws that still fail had no test | 16d97ceb |
| The bridge with a stuck port got a second port | Anything, with one port | 1383e0e2 |
| A lone deaf publisher with a slow clock became an expected failure | A silent loss | d7dd8083 |
| A share of the budget for each address | First comers lost their copies, against P41 | d6528434 |

## At least as strict

- **The checker.** A topic's warning keeps its start under that of `>`, since no poll between them called it current. A gap between two subscriptions is dated as a tail is, and `check_break` still judges it.
- **Stricter.** These are the two tests of old recordings under a key, those of `doctor` on an empty bus, the driver that reports nothing, the half line in a pipe (its old demand is kept for a socket), and Python's test of adding lists.
- **As exact, for a new answer.** A feed that closes with a dead spare now wants two open notices, as a publisher that is unheard for a window must have. `ctrl_c_closes_the_stream_…` wants 0, since the half line stays in the pipe.
- **Harnesses.** `narrow_own_link` now keeps the rate that it states. The members' search has the same 2,000 seeds. The test network waits for the kernel's backlog. Python's slow loop allows a notice before `Behind`, and no message.
- **Marks.** Each test that lost its `should_panic` has its old body. Every added mark is on a new test.

## Tests on real processes that a slow machine could fail

| Test | When | Cure |
|---|---|---|
| `a_desk_that_follows_one_publisher_of_many_…`, which is old | It failed once at a load of 190, with a notice for `>`, and was not traced | Trace it |
| `pub_on_two_lans_fails_if_the_cable_…` | The message comes over 2.5 s after the pull, when the desk may be forgotten. The kernel alone can take a second | Publish while waiting for `NO-CARRIER` |
| `test_a_slow_loop_ends_once_…` | A stall of a second outlasts the window, and `let_arrive` never has its count | Use the default window, by which the desk expires events anyway |

## Since then

P32 [is as it was in the last release](bugs/a-silence-that-ends-unread-is-not-told.md). P46 is not. db2342bd holds back the next `Synced` while a feed's new topic is out of step or unplaced.
Its test, in which another publisher retires its last topic meanwhile, fails with and without that change, and was not traced.
