# A desk whose machine was frozen skips the start of what began meanwhile

Status: partly fixed

**How it showed.** On the fake clock, a desk subscribed, and half a second later stood still for 5 s with its clock, as a virtual machine can. A topic was declared meanwhile. Its first two messages were neither delivered nor named.

**Cause.** The call is turned into the publisher's uptime by counting back from the present, and the desk's clock lacked those 5 s. So only a subscription that is younger than the freeze was long is at risk.
A suspended machine is not, since `CLOCK_BOOTTIME` counts that time.

**Fix.** An uptime that is later than the publisher's last answer allows shows the freeze. Calls from before it are then converted as they would have been before it.

**Test.** `a_desk_whose_clock_stood_still_misses_nothing_of_a_stream_that_began_meanwhile`.

**Still open.** A *publisher* that is first heard after the freeze has no earlier answer to be held against: `nor_of_a_publisher_that_began_meanwhile` is expected to fail. If the desk knew no other, nothing can be done, since it
gets the same datagrams as if that publisher had been older than the subscription, and cut off. Otherwise another publisher's evidence could be used, which has not been tried.
