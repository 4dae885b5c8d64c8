# A desk whose machine was frozen skips the start of what began meanwhile

Status: a limit

**How it showed.** On the fake clock, a desk subscribed, and half a second later stood still for 5 s with its clock, as a virtual machine can. A topic was declared meanwhile. Its first two messages were neither delivered nor named.

**Cause.** The call is turned into the publisher's uptime by counting back from the present, and the desk's clock lacked those 5 s. So only a subscription that is younger than the freeze was long is at risk.
A suspended machine is not, since `CLOCK_BOOTTIME` counts that time.

**Fix.** An uptime that is later than the publisher's last answer allows shows the freeze. Calls from before it are then converted as they would have been before it.
A publisher that first answers after the freeze has no earlier answer to be held against, so the desk lends it what the others have shown. If it was joined before they did, it is joined again, as by a rewind.

If it has ended by then, the notices follow its `Closed`.

When no older publisher is left, a freeze still has a look of its own: all that were heard fall silent at one moment, and at that moment one is found that seems to have lived unheard beside them.
The desk holds that one back until an older one is heard or all are silent. In the second case it gives older subscriptions the whole of that life (`subscriber/unseen_freeze.rs`).

**Tests.** `a_desk_whose_clock_stood_still_misses_nothing_of_a_stream_that_began_meanwhile`, and those after it in `scenarios/join_points.rs`.

**Cost.** One publisher whose clock jumps forward is taken for a freeze of the desk's. An older subscription then begins early at a publisher that it meets afterwards.
So it does at one that had been shut out, if that gets through within 150 ms of all the others being lost. Such a one is admitted up to 400 ms later.

**What no bus can mend.** A desk that heard no publisher as it froze, and never hears an older one again, cannot know. Take a desk that subscribes, is frozen for a minute before its first heartbeat, and then meets a publisher that is half a minute old.
Its clock and its datagrams are exactly those of a desk that has simply started beside that publisher. Whatever it did for the first, every desk would do at every start: name or deliver all that was ever published. `nor_if_the_desk_heard_nobody_when_it_froze` is expected to fail.

**Closed as a limit.** The expected failure is replaced by a test of the most that is possible, `a_desk_frozen_with_its_clock_while_it_heard_nobody_joins_a_new_publisher_as_of_the_thaw`.

**The argument and the new test, checked by someone who wrote neither.** Sound while no wall clock is trusted. A step of the wall clock on resuming would often show the freeze, but would also follow any setting of the time, and that may change no event.
The new test pins the join to the thaw, which is the most. The first two messages are still neither delivered nor named. The limit is the last of the second promise's.
