# A close asks the desks

**Problem.** `close` judged by its own host: the kernel's refusals, the carriers and drop counters of a bridge's ports, and whether fetches had come in time. Each new topology added a case, and each case gave false failures of its own.
No such evidence can see beyond the host. On real processes at 72cf84a4, with two desks and one run each, `pub` gave 0 in all of these:

| Fault | The second desk got | `pub` now gives |
|---|---|---|
| That desk's own cable is pulled halfway | 151 of 300 | 3, unheard |
| Its firewall drops all packets of messages, from halfway | 151 of 300 | 3 |
| Its firewall drops the publisher's answers | 0 of 300 | 3, unheard |
| The publisher's firewall drops its requests | 0 of 300 | 0, or 3 with `--min-desks 2` |
| One of two cards of the publisher's bridge goes down | part | 3, unheard |

**Chosen.** Every Hello states the desk's outcome, and the publisher never forgets a desk for being silent. [The protocol](../docs/protocol/receipts.md) has the rules.
`CannotSend` remains for a refusal by the kernel that still stands or lasted a whole window, and for a stuck queue. The rest of the guessing is deleted, which is about 800 lines. All that holds messages back for a link is kept.

| Option | Why not |
|---|---|
| Wait until every desk has answered | No publisher may wait for a desk. |
| Infer success from the audience's reports of no backlog | A desk that is cut off knows of no backlog. |
| Count only the peers that the kernel refused to answer, besides those with tokens | It needs the transport again, and misses answers that are dropped further on. Three unanswered Hellos show both. |
| A new kind of packet for the receipt | A Hello already has a token, repeats, a ration and an answer. |
| An identity for each desk in its Hellos | Ten more bytes in each. A desk whose address changes already quotes its old token. |
| Forget a silent desk after some time | It is the desk that was cut off for longest that has lost most. |

These were rejected by argument.

**A desk that leaves first.** `sub --count 1` exits before it hears the close, so `--min-desks 1` would fail in the plainest use. Its farewell therefore lists its cursors, and the publisher checks them.

**A wrong guess.** At first any loss notice made a desk lost. `pub_whose_queue_sticks_for_a_while_ends_well_only_if_its_desk_has_everything` then gave 3 though all 3,000 lines came:
the desk had given the open notice for an overdue stream, which gives nothing up. That notice no longer counts.

**A second one.** The answer to a receipt was first taken as any other Welcome, and so timed the publisher's clock afresh after its close. The merge of members compares times that it has derived from that clock,
and three of its scenes then gave a false `Behind`, gave a false notice or lost more. They passed when the answer was not accepted, which isolated the cause. The answer now only stops the repeats.

**A desk that was owed nothing.** At first it confirmed, since it lacked nothing. So `pub --min-desks 1` gave 0 beside a watcher, or beside a desk that began after the last message, though nobody had the message.
Such a desk now says "nothing owed". Saying "not following" would have needed no new outcome, but `pub --min-desks 1` would then fail on an empty input, with its desk present and healthy.

**Cost.** One Hello and one Welcome for each desk. On a fake clock, 1,000 desks confirmed within 130 ms of the close, with about 100 Hellos in each 10 ms. That was not measured on real processes.
The same run showed a larger cost that is not the receipt's: desks whose only publisher has closed all knock in the same 10 ms, four times a second.

**What it gives up.** A desk that crashed at any time in the epoch stays unheard, so a long-lived `pub` or `put` will often give 3. So does a `close_linger` too short for an answer.
A desk that never reached the publisher is not counted. Where `close` used to fail for a bridge's dead uplink with no desk known, it now succeeds with none confirmed.
