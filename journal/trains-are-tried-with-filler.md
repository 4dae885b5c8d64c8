# Trains are given up when a trial with filler shows that the path drops them

**The problem.** A publisher in a container, whose Linux host routed its multicast, was late with no loss anywhere. A veth passes a packet of UDP segmentation offload (a *train*) on uncut, and `ipmr` drops any packet that is over the MTU and has DF.
The sender gets no error, and trains were given up only if the local kernel refused them. The test networks cut every train at the sender, so none of our tests could see it.

## Decision

A publisher that makes trains and has had much to send again sends trains of filler, each followed by one single datagram. A desk that gets five of those with no piece between complains, and trains stop for as long as later trials bring complaints (`link/trains.rs`).
It lives below the protocol and inside the seal, as the frames of two LANs do, so the simulator and the packet format know nothing of it.

Real, on four cores of one machine, with a bridge rule in place of `ipmr`, which its kernel lacks. One publisher sends 20,000 messages a second for 10 s, in bursts every 10 ms, to three desks.

| | Runs | Median | Latest | Trains dropped | Repairs and catch-up, for 49,700 packets |
|---|---|---|---|---|---|
| 72cf84a4 | 1 | 220 ms | 5,077 ms | 13,813 | 188,615 |
| Now | 2 | 1 ms | 274 and 163 ms | 34 and 13 | 608 and 502 |
| Trains cut at the veth, so none is dropped | 1 | 1 ms | 226 ms | 0 | 529 |

The latest messages are as late when no train is dropped, so they have another cause. In the run with 274 ms the desk was told `Behind`.

## Options not taken

None of these was built.

| Option | Why not |
|---|---|
| No trains where `ttl` is over 1 and the device does not cut them | It cures `ipmr` alone, and not a firewall or a policer. It also costs every routed bus on virtual machines its offload |
| Send trains without DF | It cures `ipmr` alone, and a narrow path would then fragment without a word |
| Stop trains whenever repairs are many, and see whether they fall | One paused desk, or 1% loss at a thousand desks, looks the same. Each new try would also risk messages |
| Match NAKs against the packets that went in trains | In a flood the gaps are too long for NAKs. With many lossy desks every packet is asked for by someone |
| A trial on the control group | Every desk would get it, even one on a narrow link that wants only a thin topic. On a lane it reaches only those who take that lane's trains anyway |

*Wrong at first:* a trial waited until as much had been sent again as all six of its rounds take. With bursts every 200 ms that cost 128 trains, and 24 once the first trial waited for one round's worth (one run each).

## Costs and limits

- A path that needs few repairs is never tried. One that always needs them is tried at most once a second, and in the long run with a sixteenth of the bytes of its trains or its repairs, whichever are fewer.
- One desk's complaint stops the publisher's trains for all, which costs it CPU. Without a key a complaint can be forged, with no worse effect.
- A path that drops only unicast trains is not tried. Linux forwards those.
- A policer that passes one train in five keeps them.
