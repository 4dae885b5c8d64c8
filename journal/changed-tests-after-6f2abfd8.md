# The tests and promises that changed after 6f2abfd8

A model that wrote none of these changes read the diff of every existing test, judge, script and workload, and of the documents that state promises. It ran none of them, but for the one replay named below.
Its own few changes are listed at the end, and were left to another reader.

No existing test was deleted or newly marked as a known bug, and none has another seed or numeric limit. Three judges changed in both directions.

One harness changed its workload: a member that has jumped in its source now calls `resume_after` before `finish`. Without that it claimed to have read what it had skipped, which no desk can detect. The availability page now says so.

The lab's test of a machine that is killed now waits for a record inside a worker's folder, since those folders are made earlier. It is the same condition as before, with the same limits.

## Objections

| What | Outcome |
|---|---|
| The members' viewer stopped judging the topic `s.t0` once the only member that may publish it had gone. That lasted even after the member returned, and also skipped the rule against an old value that is live | Narrowed in 2c522201. It ends at the next `InStep`, and that rule applies |
| The members' reader took a rewind to be past the window by when it read the notice, so a slow reader's rewind inside the window was excused too | Narrowed in 2c522201 |
| The outside judge lets a slow application get `Silent` and `Back` together, once for each real silence | **It stands.** The promise times `Silent` only for an application that keeps up, but the judge sets no bound at all, though the known issue says up to a second |

## Looser, and now documented

| What | Where |
|---|---|
| The outside judge accepts the notice for `>` for a crash up to 250 ms before a subscription | The second promise's limits. They had allowed only the network's delay |
| The members' reader accepts `Overtaken` below an open notice, and the oracle accepts it for one topic in a closed run | The limits of feeds with members |

## Looser, but only as the documents already said

- **The outside judge.** A subscription that began after a crash is owed nothing, so the notice for `>` is enough. A subscription that is made while such a notice waits may get its own.
  An unknown topic's lag ends at the first notice for `>`. A pause that overlaps a loss of multicast counts as an outage, as it did in `check.c`.
- **The probe `streams-keep-their-order`** accepts the open notice of `unsubscribe`, and excuses only what the ended subscription was owed.
- **The members' reader.** A standing open notice covers a topic at `unsubscribe`, unless the topic has been current since. A feed that is first heard of after that call may give its notice then.
  An unknown or retired topic is owed an ended subscription's backlog only up to 250 ms before the call. After `Closed`, an open notice for `>` covers every topic, and one for a later run settles a run that was never announced.
- **The stress judge** lets an open notice come again after an exact one has lifted it, or as `Expired` after its publisher is back.
- **The oracle** compares one topic's start with the source's true position, and no longer with the merge's own start.

## Stricter

- The members' judges lost five allowances, and gained rules against repeated open notices, epochs out of order and a false `Removed`. The window for an open notice counts from the eldest member's start.
- The histories' judge now demands what a feed's member had on disk in worlds with faults, and not only in calm ones.
- The lab's workers no longer block each other as they save records. That makes runs of 1,080 desks harder, so earlier figures for them were too good.
- The expected failure for false congestion reports accepts only its own message.

## Promises

| Change | Verdict |
|---|---|
| Among 24 or more publishers whose desks are short of CPU, a quiet topic lags by up to 150 ms, and not 100 | **Weaker.** `Behind` keeps its deadline, but comes more easily. It buys CPU where desks were losing messages |
| In a large start on such cores, a low-rate feed keeps its first messages for up to 3 s | **Weaker,** for the same reason. Its topics are `Behind` meanwhile |
| A durable subscriber waits 2 minutes for an absent member, and not 10 s | It loses less, and can be `Behind` for longer |
| A silence that ends while the application is away gives `Silent` and `Back` | The old sentence said that it gave nothing, which the bus did not do |
| An open notice from number 1 also stands for earlier runs of a feed | The judge already took it so. It is now stated |
| A feed's waiting messages are withdrawn at `unsubscribe`, as others are. A lost wall clock brings notices | Stronger |

One wrong answer had left the known issues in 7d7fb963 with no fix: `replay --onto` gives the notice for `>` a window late, where the operations page said 2 s. One real run showed 10.0 s. The entry is back.

## The reader's own changes

`doctor_passes_a_desk_on_two_lans_beside_publishers_on_one_and_on_two` is no longer an expected failure. The test of 6b633558's recording shares its body with a new one for 72cf84a4. One test's path to its stored files was corrected, and the settings' tests moved to another file.
