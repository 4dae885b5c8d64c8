> Superseded by [the merge by position](merge-by-position.md). The merge described here has been deleted.

# When may one member speak for another?

Outside tests found some forty faults in feeds with members. Most had one of three causes, so the merge was rewritten around three parts.

| Part | Says |
|---|---|
| `Cover` | For which times some member was level and has been read |
| `Sequence` | Which numbers were delivered, named as lost or passed over |
| `Lives` | Which life of a name a member's topic is, for messages and state alike |

| Option for lives | Verdict |
|---|---|
| A member refuses a name that it has retired | Withdrawn. The last release allowed it, and a restarted member cannot know |
| The source numbers the lives | Exact, but a new argument in four languages. It is the way to close what is left |
| The desk judges by counting, times and contents | Chosen |

## Wrong guesses

Each was caught by a fake-clock world that compares a reader and a watcher with their source.

- Counting a member's topics holds only while the desk has missed none.
- A member that trails cannot vouch for a picture unless it is known to have the same life.
- A member's own cover must not stand in for itself.
- A topic with no message proves nothing across a time when nobody was level.

## What is left

Simulated worlds that break a rule: 8 of 200 with one fault at a time (each stopped at a needless warning or loss notice). Before the last few fixes, 17 of 800 with overlapping faults, and 13 of 700 of those with no name used twice.
Some of these are the judge's own strictness about a replay after a true close. Not all were traced. Both searches are expected failures in `scenes/members/trains`.

Reviews cost more. An outside test measured a desk's CPU at 0.08 of a core before and 0.21 after with 2,000 quiet topics, and 20,000 never arrived. Calm names now take a short path, and over 1,000 names reviews are spaced, by up to 100 ms.
