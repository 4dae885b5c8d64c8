# The desk's audit log

## The problem

In a trial, desk 12 was cut off and lost 3,028 messages. The recorder beside it lost none, so its recording could not answer "what did desk 12 see at 14:02?".
[docs/audit.md](../docs/audit.md) has the result. We wrote its rule as a test first: `replay --as` prints what the desk printed, line for line, or shows what it lacks.

## Options that we weighed

None of these was built both ways.

| Question | Options | Chosen, and why |
|---|---|---|
| What a message leaves | Its payload. A range of numbers for each stream. Its number and a checksum | The number and a checksum. Payloads took 111 bytes a message in the run below, against 17, on each of 1,000 desks. Ranges lose the order across streams and the ages. A number alone can name another payload, if members disagree or a retired topic counts from 1 again |
| What keyed state leaves | References into the archive. Whole values | Whole values. A snapshot is the desk's own, and may have values that the recorder never had as changes |
| A live map | Log its changes. Log each look-up. Refuse it | Refuse it. Its changes are not what the application saw, and a log that seemed to testify would be worse than none |
| Where it hooks in | Where the protocol queues an event. Where the application takes it | Where it is taken. `Behind` is put in there, and events that wait can still become a `Loss` |
| What the application's thread does | Encode blocks. Copy to a queue | Copy. A segment opens with the whole state, which would stall it. The queue is under a lock, and not the thread's own, so that a hung application's last events are written too |
| A disk that is too slow | Drop blocks, and keep the sum of notices right. Let the queue fill | Let it fill, and leave out messages first. That needs no second path through the archive's writer |
| Finding payloads | An index in the archive. A search by time | A search, for 64 MiB of wanted messages at a time: first within 1 s of their publication, and then within 2 minutes. Old archives serve as they are |

The log is an archive with another name in its header, so holes, retention, seeking and the opening lines exist once. For that, the archive's code moved from the command to `lineside-recording`, below the library.

An archive's reader undoes what stood when it meets a hole, with made-up `Current` and `Back` events. In an audit log those would be false testimony, so they are left out.

An independent tester compared replays with what six Python desks were handed, under kills, pauses, cuts and full disks, and they matched in three seeds. It found three wrong answers at the edges, which are fixed.
`sub --count` logged the messages that it dropped afterwards. A damaged first segment showed no hole, in archives too. Nor did a last run on a full disk, which now leaves an empty file.

## Figures

On real processes, with four cores, `sub --json` took 1.5 million messages of 101 bytes from three publishers in 10 s. Its log had 25.7 MB and the archive 166.9 MB. The replay was the same as its output, byte for byte (one run).

`cargo bench -p lineside --bench audit` times the taking of a backlog. These are three runs each on a quiet machine, in nanoseconds for a message.

| Build | 20 topics | 2,000 topics |
|---|---|---|
| Before the audit log | 26.9, 25.6, 22.8 | 36.8, 25.2, 35.2 |
| The hook in the quick path, with no log | 43.5, 37.0, 36.0 | 47.4, 39.9, 34.6 |
| The same, with a log | 116, 110, 98 | 121, 116, 115 |

We had taken a branch that is never taken to be free. It cost about 10 ns, probably because the call behind it made the compiler keep the message in memory. An audited desk now leaves the quick path at its first test, and is logged on the slower one.
That change has not been timed on a quiet machine.

With 2,000 topics a message takes 81 bytes, since a block has room for only about 750 and names each of their topics. A table of names for each segment would mend that, but a block could then no longer be read by itself.
