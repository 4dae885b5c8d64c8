# A feed that has fallen behind stays behind

Status: partly fixed

**The fix for copies [now ships](../what-starves-catch-up.md#copies).** Its one bad run was never traced. The fix for fits is only in e21b98bc, since [its cause has been cured](../stalls-and-bad-cables.md).

**Found by:** an outside test of [an earlier fix](backlogs-and-copies-hold-back-a-feed.md), and a scenario with a starved publisher.

## Beside copies

**How it showed.** A feed took 70% of its link, and three desks had `peers`. After a pause of the publisher, a healthy desk stayed seconds behind for good.

**Cause.** Lanes that were late for a quarter of a window passed for a file, and got three turns in ten from then on. For all of that quarter, copies could take one packet in four, so such a feed gained nothing.

**Fix** (`publisher/arrears.rs`). A feed is owed the rate that it had when lanes were last on time. While the link can pay that and has not, or the lag then goes on falling, the time does not count towards being a file.
Copies that would not fit beside that rate are dropped at once.

| `copies-keep-a-paused-feed-behind`, one real run each: the healthy desk's delay 20 s later | Before | After |
|---|---|---|
| A pause of 0.5 s | 6,042 ms | 123 ms |
| A pause of 2 s | 6,094 ms | 129 ms |

**Tests.** `copies_do_not_keep_a_desk_with_multicast_behind_…` (two) and `copies_do_not_hold_back_a_feed_that_begins_…`.

**Cost.** Desks without multicast, and others' backlogs, get one packet in sixteen for as long as the feed makes up for a pause. That was at most a quarter of a window.

**Wrong guesses.** Arrears that began only at a stop: the real feed caught up, and fell behind again within seconds with no pause. Dropping copies only once their queue had overflowed was not judged fairly, since small debts then took every turn they could.

**Left.** A burst that takes over a quarter of a window to send still makes a steady feed pass for a file, and it then stays so while others want the link.

**Not traced.** In one of 28 real runs of `desks-without-multicast-hold-back-one-that-has-it` with this fix, the healthy desk fell a whole window behind, while `publish` never waited. The machine was heavily loaded.
None of 15 runs without the fix did, and none of those was at that load. So the fix is not cleared.

## In fits

**How it showed.** Repeated stops of up to 100 ms, between stamping packets and sending them, left a publisher 4.8 s behind its feed (fake clock).

**Cause.** Desks took the late packets for a queue, and asked for the cheapest price. There, fits clear what waits only over a whole window, so as not to overflow a link. That is then how far behind the publisher settles.

**Fix.** That holds only for a window after a desk has had to fetch, or after a stop of over 250 ms. Otherwise it is half a second, as at the quick price.

**Test.** `repeated_stops_of_over_50_ms_do_not_leave_a_publisher_seconds_behind_its_feed`. It was not run on real processes.

**Wrong guess.** Without the rule for long stops, `a_publisher_whose_fits_are_cut_in_two_…` lost messages in 2 simulated draws of 4, against none.

**Left.** Longer stops, or a desk that fetches for any reason, still leave such a publisher seconds behind. The cure is for desks not to take its stops for a queue.
