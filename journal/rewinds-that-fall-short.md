# A rewind that falls short says so

## The problem

A rewind was owed only what was in a window at the call. That kept the letter of the second promise, and misled users in plain use (real processes, four runs of four each):

- `sub --rewind 1m`, with the default window, began at number 32 with no notice and exit code 0.
- A rewind of ten minutes, within a window of fifteen, passed over a crash. It gave changes 6 to 10 of 10, and exit code 0.

The user asks for a time, and takes the absence of a notice to mean that all of it came.

## What can cut a rewind short

| Cause | Who knows | Notice |
|---|---|---|
| Messages have left the window | The publisher, which keeps 64 milestones for each stream | `Expired`, with the range |
| The stream is followed already, and had passed over them | The desk | `Overtaken`, with the range |
| The epoch has ended, and the desk knows it | The desk | The range after a close, and an open notice after a crash |
| The epoch has ended, and the desk never knew it or has forgotten it | A publisher that saw it end | The open notice for `>` |
| A topic was retired and forgotten | The catalog's gaps, or the desk | The open notice for `>` |
| No known publisher lived then | Nobody | `Blackout` |

## Choices

- **No change on the wire.** A subscriber takes the rewind off the uptime that it asks about, as if it had subscribed then. The window's edge then names the rest, as it does after a long cut.
  The other way was a second number in each answer, for where the rewind would have begun.
- **Ends are read again, and not kept.** A desk could remember every end that it has read, but each publisher already keeps 4,096. It asks again only if a rewind reaches a publisher's last end.
- **`>` is behind until those ends are read,** which takes up to a second. At first it was not, so `sub --rewind` with a short `--timeout` or a `--count` left before the notice, and gave 0.
- **The time before any publisher is a `Blackout`, and no `Loss`.** A bus that was simply empty looks the same, and `pub` followed by `sub --rewind` must not fail.

## Costs

- A very long rewind used to mean "all that the window has". It now also names everything older, so `sub` exits with 3 where it gave 0.
- Milestones thin out with age, so a notice can begin before the rewind does. None comes if nothing was published in the rewind.
- A witness does not know a dead publisher's topics, so its notice comes for any pattern that such a publisher could have matched.
