# A desk whose machine was frozen skips the start of what began meanwhile

Status: partly fixed

**How it showed.** On the fake clock, a desk subscribed, and half a second later stood still for 5 s with its clock, as a virtual machine can. A topic was declared meanwhile. Its first two messages were neither delivered nor named.

**Cause.** The call is turned into the publisher's uptime by counting back from the present, and the desk's clock lacked those 5 s. So only a subscription that is younger than the freeze was long is at risk.
A suspended machine is not, since `CLOCK_BOOTTIME` counts that time.

**Fix.** An uptime that is later than the publisher's last answer allows shows the freeze. Calls from before it are then converted as they would have been before it.
A publisher that first answers after the freeze has no earlier answer to be held against, so the desk lends it what the others have shown. If it was joined before they did, it is joined again, as by a rewind.

**Tests.** `a_desk_whose_clock_stood_still_misses_nothing_of_a_stream_that_began_meanwhile`, `nor_of_a_publisher_that_began_meanwhile`, `what_was_skipped_before_an_older_publisher_showed_the_freeze_is_named`.

**Cost.** One publisher whose clock jumps forward is taken for a freeze of the desk's. An older subscription then begins early at a publisher that it meets afterwards.

**Still open.** If no publisher from before the freeze is heard again, nothing can be done: the desk gets the same datagrams as if the new one had been older than the subscription, and cut off.
`nor_if_no_older_publisher_is_left_to_show_the_freeze` is expected to fail. By reading, a life that closed within the freeze is also passed over if it is met before an older publisher is heard.

**Attacked by someone else:** the freeze was moved to the publisher, which showed [another silent gap](frozen-publisher-joined-late.md), and the lending above was added.
That lending was attacked with a newcomer that ends before an older publisher shows the freeze. If it crashes, what was skipped is named. If it closes, it is not: `so_is_what_was_skipped_of_one_that_closed_before_that` is expected to fail.
The notice would have to follow `Closed` with no rewind, which has not been tried.
