# A standby thread for each subscriber

## The problem

The protocol ran only inside `poll`. An application that slept, or drew uneven frames, overflowed its socket, and its publishers had to send everything again.
Seven bug files had this cause. Each had bred a patch: guessed batch sizes, polls that outstayed their timeouts, and three detectors of a sleeping application.

## The design

| Question | Chosen | Not chosen |
|---|---|---|
| Who reads | The application while it polls, and a thread after 1 to 2 ms away | A thread that always reads: an estimated 0.19 of a core in wake-ups at a full desk |
| How the thread knows | A timer that the application puts off, once a millisecond | A thread that ticks: at 40 µs a nap, an estimated tenth of a desk's time |
| How events are lent | Sealed chunks behind `Arc`, and a copy of each name, made once | Copying a batch under the lock: after a stall that is a gigabyte |
| Freshness of a deep queue | The first waiting stamp of each topic, noted once for each event | Scanning the queue every 25 ms, as before |
| An application that stays too slow | What has waited over a window becomes one notice for each stream, in bouts every half window | Expiry at every review: an application that is slow over notices would get nothing else |
| A full queue | Stop reading, and fetch later | Dropping the oldest, which loses what is still repairable |
| A watcher's map | Changed only within `poll` | On the thread: `get` lends from the map, so the API would break |

The rejected options in this table were reasoned about, and not built.

## Measured

Real processes and kernel multicast, on one otherwise idle 32-core virtual machine, old and new in turn. A full desk is 423,000 msg/s on 304 topics from 8 publishers, with no loss.

| | Before | After |
|---|---|---|
| Cores of a full desk that polls steadily, 6 runs: median (range) | 0.388 (0.362 to 0.408) | 0.379 (0.357 to 0.407) |
| Its memory | 10 MiB | 10 MiB |
| Its peak after a stall of 8 s, 3 runs | | 1,103 to 1,225 MiB |
| A stall of 80 s, 1 run: peak, and afterwards | | 1,860 MiB, and 48 MiB. 304 notices, one for each stream |

So the thread's cost is inside the noise, which is about 6%. These runs cannot resolve 3%.

### Ten of twelve desks stall for 8 s

One run each, but for the last row's two. The p99.9 is that of the two healthy desks.

| Load on each desk | | Lost | Catch-up packets | p99.9, ms: stalled, and with no stall | Cores a desk: the same |
|---|---|---|---|---|---|
| 423,000 msg/s | After | **2,239,502** | 936,070 | 16.2, 7.0 | 0.92, 0.50 |
| 140,000 msg/s | Before | 0 | 556,294 | 12.0 | 0.24 |
| | After | 0, 0 | 0, 0 | 2.6, 1.4 and 4.3, 4.6 | 0.27, 0.22 to 0.26 |

At a third of a full load the stall cost no catch-up packet. At a full load the desks' cores ran out, which the next section traces.
The single desk that stalled for 80 s also drew 136,628 catch-up packets. With all twelve desks in one rack the test bed itself was overloaded, stall or no stall, so those runs show only memory.

### The same at a full load, with a core for each desk

These runs use `--pin-desks`, which pinned only a desk's first thread and now pins all. `perf` found two causes.

**1. Freeing the backlog stopped the reading. That is mended.** Sampled four times a second, a stalled desk's socket dropped nothing during the stall, and then 11,000 to 20,000
packets just as its memory fell from 1.1 GB. The poll after the big batch freed some 3,300 chunks with the engine locked, which costs the kernel about 0.2 s.
Now `spent.rs` frees 16 MiB at once and 80 MiB a second after that, and new chunks are taken from what waits. The allocator is trimmed in smaller steps too (de451e31; the two were measured together).

| On memory that the virtual machine has used before | Lost | Catch-up packets | Healthy p99.9, ms | Cores a desk |
|---|---|---|---|---|
| Freed at once, 3 runs | 0 | 58,949, 61,136, 54,813 | 7.4, 14.7, 8.6 | 0.48 to 0.49 |
| Freed gradually, in turn with those | 0 | **0, 0, 0** | 11.5, 6.8, 3.8 | 0.46 to 0.48 |
| Freed gradually, 2 runs on another machine | 0 | **0, 0** | 1.9, 2.0 | 0.44 to 0.46 |
| No stall, in turn with those | 0 | 0, 0, 0 | 2.5, 2.6, 17.2 | 0.38 to 0.39 |

With the mend there is no repair packet either, and publishers send 1,372,500 to 1,372,900 data packets, against 1,372,500 with no stall. The p99.9 is inside the noise, which is wide.
The price is that a gigabyte takes about 13 s to go back, and until then the hold can fill beside it, so a process can briefly hold more than `held_bytes`.
Expired chunks go the same way. The 80 s stall has not been run again.

**2. Memory that the virtual machine has never touched. That is open.** The first run on a fresh machine spends over half of each stalled desk's core in `clear_page_erms`.
That is about 20 µs a page, so most likely the host is finding each page. Touching 48 GiB beforehand, from other processes that then ended, removed it in every later run.

| The first run on a fresh machine, 1 each | Lost | Catch-up packets | Healthy p99.9, ms | Share of `clear_page_erms` |
|---|---|---|---|---|
| Freed at once | **542,089** | 768,783 | 34.3 | 51% |
| Freed gradually | **403,522** | 538,059 | 16.7 | 55% |

One run with huge pages, by glibc's tunables, lost nothing, but still spent 26% there, drew 152,116 catch-up packets and had a p99.9 of 84 ms. It was the machine's second run,
and a plain run after it did better, so it shows no gain. Larger chunks and `MAP_POPULATE` were not tried: they save the guest's faults, which were 2% of the profile.
Left to try: touching pages ahead on another core, and a desk that sheds work when its core is full.

## An application that is too slow for one feed lost another's only message

`an_application_that_is_slow_over_one_feed_still_finds_another` failed once on a fresh machine. Its application takes 100 of 500 positions a second, and after 3 s another publisher sends one signal. There were two faults.

1. **Expiry took every stream alike.** The signal stood behind 1,500 positions or more, and became a notice with them, though dropping it gained the application nothing.
   Now the quietest streams keep their messages, up to a sixteenth of those that are overdue. Each must also have under a sixteenth of the busiest's, so that equal streams are treated equally.
2. **Each batch was five times the last,** up to 15 s. The application's loop did not go round meanwhile, so a screen could not even have drawn `Behind`. In the test that made the signal's own time a matter of chance.
   Now a batch ends after a second, as a watcher's did already.

| Real processes, many copies at once on ten busy cores | Failed | The test's time |
|---|---|---|
| Before | 3 of 30 | 19 to 45 s |
| With both mends | 0 of 40 | 18.4 to 21.0 s |

The three failures here were of the second kind, and the fresh machine's of the first. The time is now set by the clock, at a window and a half after the signal, and a slower application does not lengthen it.
Letting quiet streams overtake would bring the signal at once. It was not built, since it would reorder a publisher's topics whenever an application is behind, and chunks are lent in a row.

## A poll that ended a long catch-up returned late

A desk stays on its lanes while it catches up, so its last hole frees all that came live meanwhile, and one call copied that into the inbox.
Real, one run on busy cores, at 100,000 msg/s after a cut of 6 s: that poll took 251 ms, of which 114 were the program's and 95 the kernel's, with 31,162 page faults.

Now a turn moves about 1 MiB, and a stream goes on with the rest in the next. Whatever would give up a message first delivers what is held before it.
In the same run no poll then used over 12 ms of CPU, and the longest took 58 ms. A snapshot is still delivered whole.

- **Lending the hold's buffers to the inbox** was not built. It would save the faults, but each record must still be decoded.
- **The simulator has no such limit,** since it charges a message when the application takes it. The protocol's scenarios have it.
- **At first a stream that had put off a delivery asked for none of its later holes, and its epoch ended only at the next review.** A process that runs twice a second was then over 5 s late after restarts. Both were changed together.

### What still makes a poll late

`poll-late` fired once in each of two scenes on a busy machine, by 151 ms in `narrow-1.5x-hopeless` and 103 in `key-rotation`. So the outside client was made to note, for each poll that took 12 ms more than its timeout of 20,
its thread's CPU time and its wait for a core (`/proc/thread-self/schedstat`).

- `narrow-1.5x-hopeless` passed (one real run, 32 desks, six cores in all). It had 29 such polls, of up to 63 ms, in the 0.6 s in which sixteen desks all catch up. None had used over 3 ms of CPU. Most had waited for a core throughout.
  Three had slept for most of the time, probably on a lock of the standby thread's while that waited for one.
- `key-rotation` passed three runs of three. Its one such poll took 34 ms, just after a stop of 6.5 s. The 103 ms was not seen again, and is not explained.

Nothing was changed. The guesses had been the kernel's routing lock in the look at the interfaces, and `malloc_trim`. Neither was shown.

## Expected failures that stay

The first two stop the whole process, which no thread helps. These reasons are arithmetic, and nobody else has checked them.

| Test | Why |
|---|---|
| `desks_that_cannot_stay_for_an_answer_lose_nothing` | Each stop brings 1.44 MB, and the socket's 256 datagrams hold under a quarter of that. The rest would have to come by unicast in the one millisecond that the desk runs, at 9 Gbit/s. The next test allows such a desk 0.4 of the feed |
| `a_desk_that_polls_once_a_second_catches_up` | It must be under 3,000 messages behind when the test ends, but up to 3,750 are published during one stop. No bus passes a draw that ends late in such a stop. Whether one of its 30 does so was not looked at |
| `wide_desks_are_soon_current_after_a_pause_…` | This is a choice. One multicast has one pace, and a quicker one would overflow two ports that have no fault |

## A screen's grey frames were starvation

A Python screen with frames of 33 to 100 ms follows 2,000 topics at 5,000 msg/s, and stalls once for 3 s. It had been grey for 6 to 8 frames of 230 outside the stall, on an overloaded machine.
On an idle one, two runs of two subscribers and two watchers had no grey frame among 232 to 250 each. With 18 busy loops on the same three cores the subscribers
had 8 of 218 and 219, with lags of up to 0.8 s. So the screen was late, and said so. Nothing was changed.

## A stock socket buffer is still not enough

| With 208 kB, 3 runs | Before | One socket | Four sockets |
|---|---|---|---|
| Delivered of 800,000 msg/s from four publishers | 431,000 to 741,000 | 329,000 to 566,000 | 29,000 to 43,000 |
| Longest wait when two feeds tick 30,000 messages together | | 382 to 691 ms | 474 to 588 ms |

The four sockets divided the senders by address and port in their filters, which keeps each publisher's packets in order. They did nothing for the ticks, and ruined the ceiling
even with large buffers. The cause was not traced. The kernel clones and filters each packet once for every socket, and that is the first suspect. The trial was dropped.

The thread cannot help here, since the application never leaves. A tick is fifteen times the buffer, and needs a pacer at the publisher.

### Why the ceiling halves

In that test the desk's one core also does the kernel's receive work. One run each, but for the last row's several:

| Offered, msg/s | The kernel's work is on | The desk's core | With 208 kB: delivered, and longest wait | With 16 MiB |
|---|---|---|---|---|
| 400,000 | That core | 60 to 63% | All, 6 ms | All, 4 ms |
| 600,000 | That core | 72 to 77% | All, 7 ms; 319 packets dropped and repaired | All, 3 ms |
| 800,000 | Another | 60 to 63% | All, 3 ms; 5 dropped | All, 3 ms |
| 800,000 | That core | Full, once it is behind | 435,000 and 533,000; 3.8 and 2.6 s | All, 5 ms, twice |

On a noisier machine the last row was worse: under 100,000 with 208 kB, twice, and about 210,000 with 16 MiB.
So the buffer sets off a collapse, and is not itself the limit. At 800,000 the core has little to spare, and 208 kB lasts about a millisecond. After an overflow the desk stays on
its lanes and also fetches, so it is sent up to 187,000 packets a second in place of 154,000, and holds what comes out of order, which reached 560 MB. That fills the core, and the socket goes on
overflowing. The profile is flat: 20 to 25% in `handle_softirqs`, and nothing else over about 4%.
**This is not mended.** It needs recovery that takes work away from a desk whose core is full, or cheaper packets.

### On the new recovery

Real, on six cores of a busy virtual machine. A publisher in a tight loop lost nothing, on a link of 100 Mbit/s and on an unlimited one, in one run each.
The runs with a stock buffer prove nothing, since their controls with 16 MiB failed too. The ticks' control also failed on an earlier build.

## Wrong guesses

- **That all three detectors could go.** Without the last, a process that runs for 1 ms in 500 made its healthy neighbour 86 ms late, against under 10, and one that runs five times a second lost messages.
  So `CatchUp` still notices a *process* that keeps being stopped. Dropping the other two cost one thing: such a process is over 5 s late after restarts of 8,000 messages each, though it loses nothing.
- **That `fetch_ahead` served only sleepers.** A healthy desk that rewinds into thirty closed epochs needs it.
- **Expiry at nine eighths of a window** took messages from an application that was 13 s behind and about to catch up. It is now three halves.
- **That the thread should renew the counter page.** Its age is how `stat` and `DeskStalled` see an application that is away.

## Checked by someone else

Real processes on a busy machine, one run each unless it says otherwise.

- **Two faults were mended.** Each subscriber took a quarter of the process's memory, so five that slept aborted it. They now share one quarter equally (`subscriber/allowance.rs`).
  A common pool would use it better, but one that is left unread could then starve the rest. And a live map in a forked child hung on its lock, and panicked as it was closed.
- **One is open:** [whole batches and `Behind`](bugs/slow-messages-pass-for-frames.md).
- **No gap, repeat, or old message without `Behind`** came with asyncio, with either kind of epoll, with a second thread that subscribed and unsubscribed, or in Java with a handler that slept, threw, or was five times too slow.
- Ten of eleven desks stalled for 8 s at 5,000 msg/s, on quiet cores. They lost nothing, and drew no catch-up or repair.
- A desk that was away for 40 s at 20,000 msg/s stayed under 100 MiB, had each message delivered or named, and went back to 17 MiB.
- At 800,000 msg/s with a stock buffer, this build lost messages in 3 runs of 5, and in 2 of 3 with the old `held_bytes`. f6e956b lost none in its one run. The control with a large buffer failed on both, so that proves nothing.
- A watcher's `status` is not fresh once the application has been away for `behind_after`, even if nothing has changed. That errs on the safe side.
- **That ten stalls lost messages only through the queue's growth.** Growth costs a tenth of a core on memory that has been used before. Giving it back was what dropped packets there.
