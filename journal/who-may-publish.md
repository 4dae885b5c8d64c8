# Who may publish what

**Problem.** Any process with the key could put a value on every screen. A watch that names its publishers keeps out other names, but not a namesake on another host, and does nothing for subscribers.

## Options

They were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Where | When a topic's name is learnt. A refused topic is one that no subscription selects, so a message costs nothing more | A filter before the inbox: the offender's traffic would be joined and fetched, and would count for freshness |
| What is refused | A topic of an epoch | The whole publisher: one forgotten topic would blank a real feed |
| Patterns that overlap | The most specific counts | Their union: `signal.north.>` could not be narrower than `signal.>`. The first: order would matter |
| A half-written file | One TOML array, which is an error without its closing bracket | `[[rules]]` tables, or a rule on each line: the first half is a valid list. Waiting for the file to be still: a writer can die |
| A publisher that is let in | A notice for all that was passed over | Fetching its window: what it published while it was refused would be shown |
| A stray's first offence | `Refused`, and no `Loss` | A notice for each topic: any trainee could grey every screen |

## What leaving the topic out did not cover

These were found by reading, and each has a test.

- A refused namesake would succeed a dead publisher, whose topics would then be `Current`. Now epochs succeed each other only if they may publish the same of each other's topics.
- A watcher would follow the younger namesake, find it complete with no topics, and delete the keys.
- A topic whose only publisher was refused would have no lag, and so be called current.
- A refused member would count as a live spare, gaps would wait for it, and its high numbers would keep its picture up.

A random test found one more: the notice for a publisher that was let in came before its `NewEpoch`.

## Cost

CPU time to open a subscriber, in real processes on busy cores, one run each. Each rule has two names and two addresses. A changed file is parsed on a thread of its own.

| Rules | C | Python | Java | The command, whole |
|---|---|---|---|---|
| 3 | 2 ms | 2 ms | 2 ms | 6 ms |
| 10,000 | 95 ms | 79 ms | 95 ms | 93 ms |
| 100,000 | 950 ms | 800 ms | 1,020 ms | 900 ms |

A Python desk of 10,000 topics spent 4.0 µs on a message, with a list of 10,000 and with none.

## Left

Messages that already wait for the application when a list takes their topic away are still handed over. A stray's crash brings a wildcard subscription the usual notices for `>`.

## Checked by someone else

Python and `get` on real processes, one or two runs each. These were right: a live, dead or closed stray that a new list shuts out; a namesake on another host while the true publisher is cut off; a refused member or namesake that retires the topic;
a publisher that is let in again; and files that are empty, misspelt, or have CRLF and a byte-order mark.

One case was wrong. A publisher was refused, retired two topics, and was let in after it had forgotten them. The one that the desk had followed got no `Retired`, and stayed `Behind` until its name was declared again. The other, which began while it was refused, got no `Loss`.
If it is let in sooner, both get their notices. With the name declared again meanwhile, one of those also named a message that had been delivered.

A desk now keeps the names of up to 1,024 such topics of an epoch, and gives each an open `Loss` and `Retired` when it is let in. One `Loss` for `>` stands for any more. A member's go through the merge, which stays silent if another member has told of their end. It keeps an ended topic until a refused member is past it too.
