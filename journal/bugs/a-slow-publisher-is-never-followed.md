# A desk never follows a publisher that takes over a second to answer

Status: partly fixed

**How it showed.** In the audit, a restarted desk took 14 s to follow a live publisher that was starved of its core, and lost what expired meanwhile. Simulated, with requests delayed by 1.1 s,
desks got no message and no notice, only `Behind` of `>`. With 0.9 s they got everything. That the real publisher's answers were so late is inferred: nothing counts them.

**Cause.** A Welcome that took over a second was not believed, and nothing is delivered before one is.

**Fix.** The first may take ten seconds. It proves that the epoch lived after the Hello, and times that rest on it only err old. Until a quick one comes, its topics may be called `Behind`.

**Test.** `a_publisher_that_takes_seconds_to_answer_is_followed_all_the_same`.

**Then.** A desk asked for a welcome, the names, its start and the messages in turn. At 4 s each, its first 6 s of messages expired, with a notice (fake clock, and real processes).
Now one that is unanswered for 12 heartbeats sends a Locate for every stream with no token, and the publisher also multicasts its names. That leaves two round trips.
`a_publisher_that_takes_four_seconds_to_answer_costs_a_new_desk_no_messages` shows it, and `locates_without_a_token_bring_few_and_short_answers_…` its bounds.

**Cost.** The protocol changed, but no format. An address that is unproven can draw a Located, no longer than its request, and up to 128 names on the control group once a second.

**Then.** A busy feed still lost messages, since a lease began at half its rate and had no round trips to grow in. At 20,000 a second that was 0.7 s of them at 3 s an answer, and 3.3 s at 4.5 (fake clock).
Now, while the only welcome took over a second and the path is calm, a fetch asks for the feed's whole rate, with credit for that long. Nothing is lost up to 4.5 s: `a_busy_publisher_that_takes_four_seconds_to_answer_costs_a_new_desk_no_messages`. The credit alone saved a fifth at most.
It costs such a desk's link half a feed more, for up to one answer's time if that overfills it.

**Left.** A publisher of over 128 topics, and a subscription made later than the desk's first, still take four round trips. With 200 topics, 2 s of messages are lost at 3 s an answer.

**What no bus can mend.** A new desk lacks what was published before it joined the lanes, and any packet that it loses. Only the publisher has those, and it must be asked. The first request cannot show that its sender receives at its address, or is not a recording.
If that were answered with messages, by unicast or on a group, one forged datagram could aim a window of them at a bystander or at every desk. So messages answer only a request that depends on an earlier answer. At over half a window each, that one comes too late.
`nor_does_one_that_takes_six` (an expected failure at the time).

**Attacked by someone else:** real processes, with round trips of 1 to 3 s, 6 and 120 topics, staggered subscriptions and rewinds, and a desk that could not send for its first 3 s. Nothing was lost or missed.

**Attacked by someone else:** On real processes the probe `slow-answers`, in which each request takes 4 s, passed its one run ([runs](../outside-runs.md)).

**Checked by someone else:** with no key the argument holds, given that an unproven address may draw no messages. **Under a key a fix is left to try.** A request names the publisher's random epoch, is bound to its sender's address and opens only once, so it is no forgery and no recording.
It could be answered with messages at once, except for a desk with `peers`. Nor does the argument cover the losses under "Left" with answers of less than half a window.

**Attacked by someone else:** The whole rate, on real processes: six desks behind a link with 1.3 or 1.9 times the room and round trips of 1.2 s fared much as before. On a wide link with round trips of 2.8 s they lost 37,400 messages, where they had lost 66,526 (one run each, on busy cores). So with the delay in both directions, and 3,000 messages a second, a new desk still loses some.

**In the end.** The rest is a limit ([why](../unseen-lives.md)), stated in docs/promises.md. `a_publisher_that_takes_six_seconds_to_answer_costs_only_what_expires_in_two_round_trips` replaces the test. The extra round trips under "Left", and the one that a key could save, were not worked on: what they cost is named in a notice.

**That, checked by someone else:** it is a limit of this protocol, and not of every bus. The first request arrives after 6 s, when every message is still in the window. A publisher could hold them for that asker, or multicast them, and neither is aimed at a bystander. Both have costs that may rule them out, but the test is not impossible, so it is back as an expected failure: `a_publisher_that_takes_six_seconds_to_answer_costs_a_new_desk_nothing`.

[The argument as it stands](../what-a-desk-cannot-know.md) rests on two rules of the bus, and leaves out a key and a thin feed.
