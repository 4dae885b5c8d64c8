# What a desk cannot know

## The problem

Eight faults were left that gave a wrong answer, a late notice or a loss, and each was called a limit without a proof. Each was traced again.
Most had a part that could be mended. For the rest, the argument is the same in kind: two histories give a desk the same datagrams and calls, and need different answers.
[The promises](../docs/promises.md) state each limit. [Someone else has checked](#checked-by-someone-else) these arguments, and not all hold.

## The arguments

**1. A C program that turns slow within an array.** One program draws a frame at each poll, and another has done just the same until now and will be slow over the next array. The library cannot tell them apart as it fills that, and cannot write to it afterwards.
The first needs a frame's arrivals in each array, or it falls behind for good. So the second gets as many. [What was mended](bugs/slow-messages-pass-for-frames.md) is unevenness that the program has already shown.
Test: `an_application_that_turns_slow_within_a_batch_has_no_second_long_one`.

**2. A publisher that shares a topic and lags its source.** A says 1 and then 2, and dies. B says 1 afterwards. Either B lags, or the source went back to 1. With no numbers from the source the datagrams are the same, and in the second case 1 is right.
So the most that a lookup can do is never to go back in the order of *publication*, which [it now does](shared-topics.md#dates). Test: `a_count_neither_falls_nor_is_live_beside_a_later_change_…`.

**3. A lone member behind its source.** It makes the same calls as one whose source is that much later, so only its own word can tell. [It must now give that](members.md#a-member-must-say-that-it-is-level). Test: `a_lone_member_that_publishes_a_backlog_is_stale_…`.

**4. `sub` and `record` after a distant cut.** A publisher begins and ends while its own port is dead. No datagram of it reaches anybody, so every other host sees just what it does if there was no such publisher. No probe helps, since the desk's own path is sound.
The exit code is thus the same in both, and a quiet bus must give 0. Both commands do tell of the blackout, and neither gives 0 if it never heard anybody. Test: `a_cut_further_off_that_hides_a_whole_publisher_is_recorded_as_a_blackout`.
Mended beside it: where `record` gave 3 for a cut, `replay` gave 0. The recording's last line now has `"cut_off":true`.

**5. A new publisher behind a queue.** A first heartbeat that waited for Q is that of a publisher born Q later. To be safe for any Q, a desk would have to say `Behind` at every start of a publisher.
Where other publishers' heartbeats wait in the same queue, Q is known, and is now counted: with 180 ms of it, `Behind` of `>` comes 250 ms after the birth (fake clock). Tests: `a_new_publisher_behind_a_queue_…`, two.

**6. A publisher that takes six seconds.** Requests take 6 s, so any that depends on an answer arrives after 12 s, when the first 2 s have left a window of 10. To save those, the publisher must act on a request that depends on no answer, and which anyone could have forged.
It can keep them longer, but no desk may hold the window open. Or it can send them, but such a request may draw nothing longer than itself, and no messages (`locates_without_a_token_…`). To keep or resend everything unasked is only a longer window.
So it cannot be done while those two rules stand. **That is less than impossible.** The second rule is needless under a key, and for a feed so thin that the desk could pad its requests to the size of what it lacks. Neither was built: each is a second way to fetch, for a publisher that is all but dead.
Test: `…_costs_only_what_expires_in_two_round_trips`. The expected failure stays.

**7. [Late notices](bugs/late-notice-behind-a-deep-queue.md).** Both tests ask for a notice while the message can still be saved.

- With a path of 1.5 s and a window of 2, the judge wants one by 3 s. The gap is first seen at 1.5 s, and a request that is made at once is answered just after 3 s. Until then, a request that was lost looks the same. So a desk that is on time by this judge loses every message that it must ask for. Test: `a_gap_behind_a_deep_queue_is_repaired_or_else_named_…`.
- After a publisher's pause, the judge counts from the schedule, and the window from the first sending. Fourteen of the notices that it calls late were traced, in six draws (simulated). Their messages were first sent 1.1 to 3.3 s late, and each notice came 1 to 160 ms after the publisher's window had passed, where the port's queue is 160 ms. Test: `a_message_that_waited_in_its_publisher_is_named_…`.

**8. The four messages in `twins`.** A packet is lost, and its publisher is stopped before it can mend that. A successor begins. Had the elder crashed, promise 5 wants the gap named, and what follows it delivered, before the successor's first message.
A stop looks the same until the elder wakes, and then promise 1 forbids filling the gap. The fake clock gives just what the real record had: `a_stopped_publisher_that_is_replaced_and_wakes_costs_only_the_gaps_that_were_open`.

## Checked by someone else

Real runs were of Python and C programs on busy cores, one each unless stated.

| | Verdict |
|---|---|
| 1 | **Holds,** for the array. `lineside_next` has no such limit. It is not small: a program that turned to 30 ms a message read them up to 2.0 s old with no `Behind` from an array of 64, and 5.0 to 6.0 s from one of 256. f6e956b gave 2.0 and 6.0 (two runs each). Programs with frames of 200 and 500 ms were more current than on f6e956b |
| 2 | **The limit holds. "The most that a lookup can do" was not yet done:** [two hand-overs](shared-topics.md#hand-overs-checked-by-someone-else) kept an earlier value, and are mended. Two more still do, only because a snapshot has no dates. That is a choice of format, so they are a known issue |
| 3 | **Holds only after a member's first stated time.** One that never called `alive` was live for all 2 s of that. The desk can know that no word was given, so a member is now live only from its first call |
| 4 | **Holds.** `record`, `replay` and `replay --onto` all gave 3 after the host's link had been down, and all 0 otherwise |
| 5 | **Holds,** since wall clocks need not agree. By reading |
| 6 | **Is no impossibility,** as it says. The expected failure and its row stay |
| 7 | **The first is a trade.** Its test asks only that no notice be late, and promise 3 lets a desk give up what is a window old, so a desk could pass by losing more. It is the right trade. **The second holds** if its trace does, which was not repeated: the judge's clock is not promise 3's. Then the judge is what needs mending, since the toy network's test has no overfull port. Both expected failures and their row stay |
| 8 | **Holds,** given that a successor waits only 150 ms. To wait a window would save the four, and freeze every restart. By reading |

## What is no limit

**The loss in `past-the-window`** was at desks that had been cut off, and not at healthy ones. It showed again in two real runs of two on starved cores, with noise of 161 and 315 ms: 54 and 173 breaches, at three desks in all.
In the record that was kept, a desk that came back from a cut of 12 s got about a fifth of what passed the window's edge for the next 1.7 s. A speed under 1 cannot leave that edge.
A desk starts above 1 only if packets wait under 0.1 ms, and grows quickly only under 0.4 ms. On starved cores they always wait longer, which looks like a link that is nearly full. That last step is by reading: the speed itself was not logged. It is open.
