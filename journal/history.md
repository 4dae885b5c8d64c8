# Histories and bookmarks

## The problem

A desk that was off for ten minutes could not get the timetable changes that it had missed. With the default window, 590 of 600 never came. A window of 15 minutes brought them all,
but lost 300 when the publisher crashed, and left every other desk in doubt for those 15 minutes. A rewind also repeats what the desk had already handled.

We wanted a history on the publisher's own disk, a bookmark at the desk, and no broker. [docs/history.md](../docs/history.md) has the result.

## Options that we weighed

Only the choices with figures were built both ways.

| Question | Options | Chosen, and why |
|---|---|---|
| Where live messages come from | Read the history for ever, as a tail. Or join the multicast | The multicast. A tail has no seam, but costs the publisher a copy for each of 1,000 desks, and puts the disk in the live path |
| How the history travels | The fetches of the protocol. QUIC. TCP | TCP. Fetches are tied to the window and its crowds. QUIC needs a runtime and certificates, for nothing that a LAN needs |
| How it is encrypted | TLS with a certificate made from the bus key. Noise with a pre-shared key | Noise, from `snow`. `rustls` has no external pre-shared keys. A bus with no key uses zeros, so there is one path |
| How a desk finds it | A port in each heartbeat. Trying TCP at every publisher. A flag, and the unicast port's number | The flag. Trying would hold live messages up behind a firewall's timeout, and the firewall's rule keeps its range |
| Where it is written from | A cursor on the window. A tap in `publish` | The tap. The seam rests on each event being in the history before it is sent, and a disk that hangs must not hold the window |
| What a bookmark is | A time. A position in each packet. Cursors alone. A floor and cursors | A floor and cursors. A time is not exact. A position would cost every message bytes, and streams come in no common order anyway. Cursors alone cannot name a topic that came and went in a part that has expired |
| Who answers for publishers with no history | A notice for each at every start. The rewind that the protocol has | The rewind, which already names what it cannot bring. A desk that restarts within the window then loses nothing of those either |
| Whether a restart may hide a life | Trust a clean close. Give a notice at every restart. A stamp | The folder's inode and change time, stored at the close. A backup that was taken while the publisher was stopped looks like a clean restart in every other way |
| What is dropped when the disk is full | The newest blocks. The oldest that wait. Old segments | The oldest that wait, so that the seam stays whole. Segments that were confirmed are never deleted for room |

A rewind first applied to publishers with a history too. That was right, but each resuming desk fetched a whole window that it then dropped, and counted as a desk that had lost messages,
so `pub` exited with 3. The protocol now leaves those publishers out of such a desk's rewind.

## What the checker found

The rules are in `lab/lineside-history-sim/src/judge.rs`. Each fires in a world that is spoilt on purpose, which is a test. A world runs the real protocol for 68 simulated seconds.
Of the first 100 worlds, 37 failed. Some of that was the judge's own mistakes. These were ours:

- A desk that heard nobody took itself to be level, and saved a time that made its next rewind too short. **That was a silent loss.**
- A notice for `>` does not cover a topic that the bookmark knows and the new live subscriber does not. Such topics now get notices of their own.
- The live subscriber said `Current` for events that we were still holding back.
- A visit to a closed publisher that lingered gave a notice for its successor, which had yet to be heard. A visit to the first member to be heard gave up ranges that the second had.
- A feed that began with no history, and gained a member with one, was read again from the start.
- A retirement came twice if its cursor was forgotten between a hole and the end of the visit.
- A life whose disk failed before its first file left an empty folder, which passed for a new one.

A run of 10,000 seeds then failed in six, and the next in one. Three were losses with no notice of their own topic, two showed a topic as current after its publisher had died, one repeated a message, and one was a false notice.
With those fixed, all of seeds 0 to 9,999 pass. They are the seeds that found the faults, so fresh ones may find more. CI runs the first 300.
The checker was written after the layer, and not before it as we had planned.

An independent tester found three faults in resuming with real processes. The last was that a rolling restart of a feed froze a healthy desk for 10 s, with a false notice. Live messages bear no position, so the desk asks a member which topics
have moved since its floor, and a restarted member cannot say. It now takes the partial answer, once the live subscriber has been level for 10 s beyond it. The tester's script checks that, and the worlds do not.

`lab/lineside-history-sim/power-loss` killed a QEMU guest 20 times, with ext4. All that had been called on disk was read back, and the rest was named. A file that was never synced was lost, which shows that the disk dropped writes.

Reading the bindings found one more: they cache names by epoch and topic id, and two feeds can be in the same run. So feeds share one series of ids.

## Members that are away, and clocks that stop

Three faults stayed open after that check.

| Fault | Cause | Options | Chosen |
|---|---|---|---|
| A false `Loss` after members restarted in turn | The floor came from asking a member every 5 s, and 10 s later still if that had restarted. A hole above the floor could hold only messages that the desk had had | Ask more often. Take the floor from the merge | The merge. A feed's live messages do bear positions, and its lowest cursor is exact. The partial answers and their wait are gone |
| A range was given up while its holder was away for 12 s | One timer of 10 s served all holes and members | Deliver the range late. Wait for ever. Wait for each member by its own absence | The last, for 2 minutes. Late delivery breaks the order, and a member that has been removed would freeze a desk for good. Absence counts whenever the desk runs, so a member that died long ago costs no wait |
| A wall clock that lost time in a reboot skipped messages | The time away came from that clock alone | A notice after every reboot. Rewind without limit. Check against publishers' uptimes | The uptimes. A notice at each reboot is a false alarm, and a longer rewind repeats what the cursors have forgotten |

The wait has a price. If a member dies, and its feed then loses a range or begins a new run with no `finish`, a durable desk is `Behind` for up to 2 minutes, where it was for 10 s.

We had believed that the clock mattered only for publishers with no history. Worlds in which it stops at each reboot showed otherwise: with only the check of uptimes, 19 of 300 had a silent gap.
The start of a history that had never been read was moved as well. The bookmark now keeps that start by the wall clock as it was before the reboot, and takes the earlier.
Applied to histories that had been read, that gave false notices in 4 of 2,000 worlds whose clocks disagree, so it is not.

The checker now requires what a known member has on disk, in all weathers, if both members keep a history. That found two more ways of giving up early: beside a member with no history, and beside one that could not be read.
Of 4,000 fresh seeds, one failed by the latter. Another showed a run with no history overtaking the last one, with no notice. Both are fixed.

## What resuming desks cost

The benchmark has a publisher at 200,000 messages a second and a healthy desk on four cores, and 100 resuming desks on four others. Each of those has a tenth of 800,000 messages filtered out for it.
These are real processes, on a machine that was busy with other work, so the tails are rough. Alone, the healthy desk's p99.9 was 4 to 11 ms.

| Readers | The crowd's time | The healthy desk's p99.9 |
|---|---|---|
| All at once, at nice 19 (a million messages) | 5.9 s | 91 ms |
| All at once, at the idle priority | 5.1 to 5.6 s | 44 to 106 ms |
| One block at a time, at nice 10 | 18.5 s | 42 ms |
| One block at a time, at the idle priority | 23.4 s | 5.8 ms |
| Turns of 32 blocks on half the cores, at the idle priority | 6.5 to 7.3 s | 5.9 to 17.8 ms |

We had expected a low priority to be enough. It is not while a hundred threads can run. Our guess is that one loses its core while it holds a lock that the publisher needs, such as the allocator's.

The idle priority can starve readers for good on a full machine, so we built that against `SCHED_BATCH` at nice 5. These are three runs each on a quiet machine, and give the healthy desk's p99.9 in ms, alone and then beside the crowd.

| Readers | 8 cores | 32 cores |
|---|---|---|
| Idle | 1.8 to 5.5, 2.3 to 8.7, 1.9 to 6.8 | 3.8 to 24.4, 1.5 to 7.5, 1.8 to 11.3 |
| Batch, which we kept | 2.1 to 4.9, 1.7 to 5.3, 2.2 to 7.8 | 1.8 to 11.7, 2.7 to 11.9, 2.1 to 22.3 |

**Both miss the aim of twice,** and we have not found why. With batch, the crowd took 5.5 to 6.8 s on 8 cores and 4.0 to 4.3 s on 32, and lost nothing. It does not subscribe to the busy live topics.

The first runs showed delays of seconds, which were the benchmark's: it forked the desks from the publisher's process, and put them all on the publisher's live lanes in one host.

## The archive

`record` to a folder writes the segments of a history, so one reader and one set of checksums serve both. We weighed rotating files of JSON lines with an index beside them, but those take about 400 bytes for a message of 240.
Each segment opens with what a replay needs to begin there, and a missing or damaged part shows as a gap in the positions. `--keep` or `--max-size` is required, since no default is safe both for the disk and for the record.

| Real processes, one run each | Result |
|---|---|
| 1.2 million messages of 100 bytes, at 200,000 a second | None lost, in 133 MB |
| Finding a time in an archive that appears to hold 101 GiB | 0.08 to 0.16 s |

That archive was four real segments, evicted from the page cache, and 3,200 hard links to them. We have not tried 100 GB of distinct data.
The tester found that a range in which the recorder had stalled replayed with exit code 0. It now gives 3.
