# A full link is the publisher's problem, and is counted in bytes

**The problem.** Three failures turned out to be one. On 200 machines, a stall of 0.1 s behind a busy relay set off 100,000 repairs a second, and
left desks seconds behind. In the audit's `jam` scene, a link with 1.7 times the room that live traffic needs stayed full. And in the simulator, a
link with 1.3 times the room never recovered from a cut. In each, a full link lost live data, every desk behind it asked for a copy, and the
copies kept it full.

There was already a limit for a party of desks ([pace.md](pace.md)). The counters of one `jam` run showed why it did not help. A feed that
sent 470 data packets a second was sending 4,400 *repairs* and 4,200 packets of catch-up. The limit did not cover repairs or small holes, it
started at 12,000 packets a second, and it counted packets where the link counts bytes.

## Options

| | |
|---|---|
| Lower the floors of each desk's own pace | A fair part of that link's spare room is 9 packets a second for each desk, too few to steer by. Not built. |
| Tune the party's limit | Three settings were tried [before](rerun.md#a-link-with-no-room-for-a-rerun). All failed the scene. |
| **One ration of bytes for everything that mends, steered by what desks say of their path** | Chosen. It replaced the party's limit, which is last found in 5fa5dc4. |

Every NAK and fetch now carries its sender's loss and delay (`subscriber/strain_meter.rs`). When many are strained at once, repairs and catch-up for those
desks come out of one ration (`publisher/jam.rs`, `publisher/ration.rs`), and they join the catch-up group, so that a hole they share costs one
packet. Desks that are not strained are served as before.
