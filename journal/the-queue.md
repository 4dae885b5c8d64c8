# The queue answers for what waits in it

**Problem.** An outside test of streams on real processes found a dozen bugs around the subscriber's queue. They had two causes.

- Queued events leaned on tables that move on: names, feeds, the subscription's age and today's `max_age`.
- Work for each event or call went through all topics, or the whole queue. One stall of 1 s left a desk of 10,000 topics behind for good.

## The design

A topic's lag is the greater of two terms. The stream's is capped by its subscription's age, and knows nothing of the queue, so a stream rests while its events wait. The queue's is the date of the topic's oldest unread event (`heads.rs`), and nothing caps it. A loss notice bears the date up to which its stream had been settled.
Either term *pins* a topic in the monitor, and takes its own pin out. Each queued event keeps its number and names its *author*, which can outlast a slot in the table of feeds.

| What grew | With | Now |
|---|---|---|
| Each survey sorted the first event of every topic | Topics | Two heaps. A topic is looked at when it is the oldest, or when its old events have been read |
| A survey was due whenever any topic could pass the limit | Topics | The queue's times need no survey. One that weighs over 256 streams is followed by a pause, in which [only those that fall due](young-messages-first.md) are looked at |
| `Behind` and `Current` were searched for, and cancelled, by a pass over all notices | Topics | An index by topic |
| `subscribe`, `unsubscribe` and `freshness` went through all names. The first two also took out every pin, and followed up every stream | Topics | An index by name. Pins stay, and calls are followed up together |
| Each lookup of a name tried every wildcard subscription | Subscriptions | They are kept by what precedes the wildcard |
| `unsubscribe` rewrote the queue | Queue | Only the chunks that have the topic's last 200 ms |
| Each poll rewrote the `TooOld` notices | Topics | Bouts, 2 µs for each queued event apart |
| A chunk with a snapshot stayed overdue, and drew a bout of expiry at each poll | Queue | Messages are judged one by one |
| Each new limit copied a loan's table of `max_age` | Topics | It copies one page |
| Each poll copied from every feed that had events | Feeds | From those that it lends |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Surveys | Two terms, with the queue's exact and incremental | Only a least time between surveys: simpler, but 100,000 topics would be called behind 100 ms early. Weighed, not built |
| Where a `max_age` is kept | In a table, from a stamp on | In each event: a later patient rewind could not lift it |
| A life with unread events in a full table | Its names are copied, and count against `held_bytes` | A larger table: a feed takes kilobytes, and every review passes it |
| A slow application under a `max_age` | Its notices take in messages down to half the limit, and wait behind other streams' messages | Only the margin: with 1,000 topics the notices alone outlast the limit. The margin for every application: one that was merely away would lose young messages |

## Results

`cargo bench -p lineside --bench queue`: the protocol with no sockets, on a busy machine and without LTO. Each figure is the median of five runs.

| For each event or call | 4,000 topics, 100,000 waiting | Ten times the topics | Ten times the queue |
|---|---|---|---|
| Reading | 227 ns | 3.43 times that | 1.25 |
| With a `max_age` | 625 ns | 1.12 | 1.91 |
| Asking `freshness` each time | 4.3 µs | 1.15 | 1.03 |
| `unsubscribe` | 387 µs | 0.63 | 9.44 |

The aim was at most 1.5, and three figures miss it. They still do at 279aa64e, on an idle machine with LTO (medians of three alternating runs):

| For each event or call | a3cc20fb | 279aa64e | Why it grows |
|---|---|---|---|
| Reading, then with ten times the topics | 152 ns, 367 ns | 169 ns, 330 ns (worst run 576) | Nearly half of the events are then notices, which cost more than messages |
| With a `max_age`, then with ten times the queue | 245 ns, 537 ns | 261 ns, 560 ns | It counts only what is handed over. Over twice as many messages are then named for each of those |
| `unsubscribe`, then with ten times the queue | 231 µs, 2,323 µs | 9.4 µs, 84 µs | The queue is filled ten times as fast, so each call withdraws ten times the messages |

Of 17,896 fresh worlds of `swarm --retiring --promises-only`, none panicked and 16 failed. [They are traced here](bugs/worlds-with-retirements-fail.md).

## Wrong guesses

- **"Once no step grows with the topics, the desk catches up."** With 40,000 topics of one message a second, a real desk at about half load lost nothing, but stayed 1.24 s behind in both runs. It got some 630,000 `Behind` and 590,000 `Current`: two notices around every message. The profile was flat. So the monitor slows `Current` down while thousands of topics are behind and the queue is too.
- **"It need only do that while topics keep falling behind."** That cured the real desk, but not one on the fake clock whose notices cost as much as messages. Nor did waiting until no event was too old. Either way 14,000 `Current` came at once, overtook the messages, and took half a second to read. So a survey gives 2,048 at most, and only to an application that has little else to read.
- **"The notices are all of the cost."** On cores shared with other work the same desk stayed 0.6 to 1.2 s behind in three runs. Each message still took two heaps and a pin, some 6 µs of cache misses. So while `Current` is withheld, a topic simply keeps its pin.

All three cures broke the promise for `Current`, and [have been replaced](young-messages-first.md).
