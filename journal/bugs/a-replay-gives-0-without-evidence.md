# A replay gave 0 unless it happened to see something bad

Status: fixed

**Found by:** outside tests of the operator's tools, with about twenty scripts.

**How it showed.** Replays lacked messages and gave 0 if an open `Loss` or an `OtherFormat` lay before `--from`; a publisher had another key; a cut hid a publisher; the recorder or the application hung; the lag was
found seconds after `--until`; a watcher's screen was stale; a stream had a topic besides its namesake; a segment was deleted during the replay; or a backup had been copied in beside newer segments.
The other way round, the crash of a publisher whose scope had none of the wanted topics gave 3.

**Cause.** The exit code came from the lines that were played, a look of one second past `--until`, and whether the folder was locked. Some doubts were only in the last line, and openings had none.

**Fix.** Writers record their doubts, every opening has those that stand or reach back, and one judge weighs them. See [the decision](../evidence-for-replays.md).

**Test.** `a_replay_with_no_flaw_has_exactly_what_was_published_and_a_sound_period_has_none`, and the cases in `lineside-recording/tests/folders.rs`.

**Cost.** Recordings have new kinds of line, which 51845137's `replay` refuses. A replay with `--until` reads the rest of a file, or two more segments at most. With no `--until` it waits up to 3 s for an archive with no last line to grow.
After the crash of a publisher with no `scope`, replays give 3 until that name is heard again or the recorder restarts.
