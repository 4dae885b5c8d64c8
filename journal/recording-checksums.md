> Withdrawn before any release. Recordings have no checksums, but [archives](history.md) do.

# Each line of a recording has a checksum

## The problem

`replay` played a file in which `danger` had been changed to `clear`, or a line dropped, and said nothing. A recording is evidence of an incident.

## Options

They were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| A binary format in segments | Smaller and quicker, but `jq` and `grep` could not read it |
| One sum in the last line | A recorder that is killed leaves none, and the fault is found only after it has been played |
| A line of sums after each batch | `replay` must read ahead, and cannot name the line |
| **A sum in each line, seeded by the last** | Chosen. It adds 17 bytes to a line, and no bad line is played |

The format has a new name, so that stripping the sums is an edit too. The sums have no key, so they stop accidents and not forgers.

## Checked by someone else

With the real command, on one small recording of binary messages and state from this build, and one from f6e956b.
The old one plays as it does in f6e956b. Both play the same with CRLF, a BOM, blank lines or no last newline.
The new one was cut short at 324 places: 306 gave 3 and 18 gave 1. All of 282 flipped bits gave 1. In every case the output was a prefix of the whole.

## Taken out before any release

The sums made `replay` refuse a recording that had been filtered with `jq` or `grep`, which 6b633558 plays, and made new recordings unreadable by that release. They mended no known bug. The format stays `lineside-recording-1`.
