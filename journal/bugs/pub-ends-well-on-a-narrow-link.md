# `pub` gives 0 when its link could not carry its messages within the window

Status: fixed, though messages can still be lost, with notices and a failed close

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `lineside pub < file` of 60 MB, on a port of 20 Mbit/s, gave 0. The only desk got 94,000 of 250,000 messages, and notices for the rest.

**Cause.** Nothing expired unsent. The kernel accepted all 50,001 packets within a second, and the port's queue then dropped 42,306, which a sender is not told. In 10 s that port carries 25 MB.

**Fix.** [Back-pressure](../back-pressure.md): a datagram that the host's queue refuses is tried again, and `publish` waits. A narrow port in a switch gives no signal, and needs `max_rate`.

**Thought at first.** `pub` has no backlog to wait for. If the queue is in a switch, only the desks know, and their reports are those of a slow desk, which must affect only itself. If it is in this host, `IP_RECVERR` would show the drops. But most drops are repaired, and that option changes how every publisher sends.

**Test.** `own_link.rs` among the operator's tests. It replaces `pub_does_not_end_well_if_its_link_was_too_narrow`, since `pub` now sends everything and rightly gives 0.

**Cost.** `publish` can block.

**Attacked by someone else:** Real processes. Two files at once on one link of 50 Mbit/s arrived whole. A blink of the link brought the bug back: the rest of the file was refused at once,
and `pub` gave 0 with 123,141 of 200,000 lines delivered. [That is mended](../back-pressure.md), and the same run now delivers all.

**Then.** What the kernel refuses counts as sent, and its window begins. Only a full link that loses its carrier is waited for. So `pub` still gave 0 after a short outage of another kind, and desks got notices.
Real, at 20 Mbit/s, one run each: of 200,000 lines 91,035 came when the link was down for the first 2 s, and 195,427 when its queue stuck for 2 s.
Now the close fails if, after such a refusal, a message expires while a desk is asking for it, or a desk is still asking at the end (`transport/arrears.rs`).
It also fails if the outage ended under 1.5 s before that, since no desk had time to ask. Without this rule `pub` once gave 0 on a busy machine with 1,136 of 3,000 lines delivered.
Failing for every refusal would fail a feed whose desks had fetched all that they wanted. At first refused bytes were set against those sent again. But the host's queue drops unicast without a word, so repeats hid the shortfall, in 7 runs of 12 once catch-up had become quicker.
`pub_that_begins_in_an_outage_ends_well_only_if_its_messages_have_left` and the two tests after it show both verdicts.

**Later.** A link that is down and a queue that sticks [are waited for](accepted-lost-and-ok.md). A firewall's refusals are not.

**Left.** To wait out every refusal would also save the messages, but would block a paced feed for each outage, and delay following a network that moves.
`fq_codel` could not be tried: `tc` refused it on the test machine.
