# A replay is complete only by evidence

**The problem.** About twenty-five outside scripts made `replay` give 0 while messages were missing or of another time, and one second of wrong time deleted an archive.
The exit code was worked out in four places, from what the replay happened to pass.

## What is written

| Option | Verdict |
|---|---|
| A line five times a second that says how far the recorder is complete | Not built. One number cannot be right for each topic, so one dead publisher would spoil every answer. It also adds 19 MB a day to a quiet file |
| The writer vouches for all the time that it has written past, and records its *doubts* | Chosen. A recording with no fault gains no line. A recorder that was paused says so in its first line afterwards, and an audit log's thread says so of its application |

Most doubts follow from the notices, by the same code in the writer and the reader. That is also how older files are judged.

A doubt may reach back: a publisher that was cut off from its start is first heard minutes later. A longer look past `--until` only moves that limit. So each opening repeats the run's doubts that reached back
before their own segment, and a replay reads the rest of its last segment and the run's last. A file has no index, so all of it is read, with a short cut for messages that were prompt.

A lock showed only that some process had the folder open. Now a replay to the end waits for the archive to grow, which needs no agreement between clocks.

## Which topics a doubt concerns

The subscriber knows a stream's topics and a publisher's scope, so the recorder writes those before a notice that names neither.

A publisher with no scope that has had its open notice may be only cut off, and may declare anything. We let that doubt stand until its name is heard again. The price is that one such crash gives 3 for every later period
of that run. To end it with the notice would give 0 for a period whose messages are lost, which is worse.

**A wrong guess.** The notice for an epoch that only others heard has no time, and at first always reached back 10 s. In the property test that gave false alarms in 5 of 100 seeds, for periods just before a cut.
It now reaches back to the start of the recorder's own silence, if it had one.

The test found two more false alarms, each in about 1 of 2,500 simulated recordings. Two cuts within 5 s counted as one silence, and a spell of `Behind` on `>` kept every pattern that it had ever stood for.
Each silence and each pattern now has a doubt of its own. On real processes, a topic that a feed declared in a cut was behind by the whole age of the subscription, which spoilt all earlier periods. It now takes the lag of `>`.

A run whose last segment is deleted by hand is as if it had crashed sooner. If that segment had the only word of a wrong clock, replays of the run give 0 by the wrong times. The test does not delete such segments.

## Time

Age for deletion is running time, which adds up from the headers and footers that segments already have. Taking the lesser of two clocks' ages would gain nothing, since running time is never the greater.

One clock for the whole folder would have to refuse or distort a run whose wall clock is earlier. So each run and each step begins a *span* with its own wall clock, and the reader lays the spans end to end.
The same search finds a backup that was copied in late. A time before a lasting correction could be moved by it, but nothing shows which of the two readings was right, so it is called ambiguous.
