# Each event is judged as it is handed over

## The problem

An outside test of the clients found eleven bugs with one cause ([Python](bugs/pythons-list-edits-itself.md), [C](bugs/a-c-program-is-not-told-behind.md), [Java](bugs/a-java-watcher-runs-out-of-heap.md)). Rust judged each event as the program took it. The other languages copied a batch, judged it once, and then patched it in three different ways: Python edited the list that it had returned, Java gave back what it had copied, and C guessed from the program's past speed how large a batch would be safe.

## The decision

`Batch` and `Watcher` are the only judges. Their place in a batch outlasts a call, so a binding takes one event from `rest()` at the moment that its program reaches it. Nothing is copied ahead, so nothing is given back, and `Stride` is gone.

Lending a whole backlog to a program that takes events singly would keep it from expiring, so such a program is lent 256 at a time.

## Python's list

`poll` is documented to return a list, and programs add it, index it, keep it and throw it away.

| Option | Why not |
|---|---|
| A plain list, judged once | A slow loop reads old messages with no `Behind`, and `break` loses the rest |
| A plain list, with an iterator that adds notices | The list and its loop disagree under `max_age`. After a `break` the rest is in two lists, and each `break` copies the backlog again |
| An iterator, as in Rust | `if events`, `len` and `+` stop working, and a program that drains by calling `poll()` spins for ever |
| A sequence that is not a list | `[] + events` needs `__radd__`. Python then prefers that for `kept += events`, and makes a new list where the program changed one |
| **A list that is filled as it is read** | Chosen |

It only ever grows at its end. Three details were not obvious.

- The library may withdraw a notice that has not been read, so `if events: events[0]` could fail. The notices at the head are drawn at the poll.
- A list that nobody reads takes its events with it. Filling it in the usual way would swallow a `Behind` that fell due later, so it gets only what the poll found.
- `len` takes nothing, or `log(len(events))` before a slow loop would end the judging.

A random mix of ways to read, on a lossy link with cuts, found one more. Another thread could end a watch between the poll and the check of what the list was owed, and indexing then ran past its end. Both are now done under one lock.

An extension that reads a list's memory directly sees only what has been reached.

## C's array

Nothing can be put into an array, and the program may be slow over any event in it, even a notice. One event for each call would be simplest, but a screen that polls once a frame would then get 60 a second and lose the rest. So a message that could yet grow too old comes only first, while notices and messages that have had their `Behind` come in any number. Such a screen gets everything, a quarter of a second late, and is told so. To be current it must poll until the count is 0.

## Cost

CPU of the whole process for each message, in µs. These are real processes on two cores of a busy machine, at 200,000 changes a second of 100 bytes on 300 topics, in three alternating runs of 2 s.

| Reader | Before | After |
|---|---|---|
| C, with an array of 256 | 0.8 to 1.1 | 1.3 to 1.4 |
| Java's subscriber | 1.1 to 1.6 | 1.7 to 1.9 |
| Java's watcher | 2.2 to 3.0 | 3.0 to 3.1 |
| Python's subscriber, by `poll` | 1.5 to 1.6 | 2.3 |
| Python's subscriber, by `for` | 1.6 to 1.8 | 2.1 to 2.2 |
| Python's watcher, by `poll` | 4.0 to 7.4 | 6.8 to 8.1 |

`bindings/tests/tests/scenes.rs` plays one set of scenes in all four languages.
