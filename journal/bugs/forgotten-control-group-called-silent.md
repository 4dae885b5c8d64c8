# A switch that forgets only the control group makes a healthy publisher silent

Status: fixed

**How it showed.** Once, on real processes, a desk lost the control group two seconds after a short cut, as when a switch's query goes unanswered. Its messages went on coming, but it was told `Silent` and `Deaf`, and half a second after the loss, `Back`.

**Cause.** The switch was reminded after 500 ms without a heartbeat, and silence is told after 400. The quicker knock was put off by the lanes' packets.

**Fix.** When lanes have gone on for 275 ms with no heartbeat, and no other publisher's come either, the desk reminds the switch at once.

**Test.** `a_switch_that_forgets_only_the_control_group_is_reminded_before_anyone_is_called_silent`, in `scenarios/unicast.rs`. The real run was not repeated, and why the switch forgot was not traced.

**Attacked by someone else:** Eleven rates, alone and beside idle publishers. A lone feed of three or four messages a second was still called silent, which is [mended](forgotten-control-group-and-a-sparse-feed.md).
