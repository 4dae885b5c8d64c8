# With only the heartbeats lost, one lost packet stops a stream for ever

Status: fixed

**How it showed.** A switch lost the control group and kept the lanes. The desk was told `Silent`, got messages up to the first gap, and then nothing, with no notice.

**Cause.** Three rules met. Nothing was asked of a silent publisher. Any lane packet passed for working multicast, so no copies were asked for. And gaps expired only when nothing at all had come for a window.

**Fix.** A desk goes on asking while records come. A second after the last heartbeat, lanes alone no longer count as multicast, so copies begin: of the control group alone, or a rack of such desks would not fit the budget. And a silent feed gives up on a gap once the record behind it, or the heartbeat that showed it, is a window old.

**Test.** In `scenarios/unicast.rs`: the three whose names end in `only_heartbeats_are_lost` or `only_the_heartbeats_are_lost`, the two that begin `a_desk_that_lacks_only_heartbeats`, and `a_crowd_that_lacks_only_heartbeats_…`.

**Cost.** Hello and Status have one more bit, `hears_lanes`.

**Attacked by someone else:** A switch that forgot the control group and could be reminded still caused a needless `Silent`, which is [mended](forgotten-control-group-called-silent.md).
