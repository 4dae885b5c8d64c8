# Finding one bad desk among a thousand, with no server to ask

**Problem.** Whoever is on call needs the worst desks, from any host, in seconds, and no desk may be slowed by it. The desk
that matters most is the one least able to answer: its port is full, or it hangs.

**Options.** Only the last was built. The figures for the others are arithmetic.

| Way | Cost with 1,000 desks and 40 publishers | A desk that is congested or hangs |
|---|---|---|
| Desks multicast their state each second | 1,000 more packets a second for every member of the group, watched or not; desks become senders, which source-specific multicast forbids | is seen only by someone who was watching before it stopped |
| The observer asks every desk | needs a list of desks; 2,000 packets a round | does not get the question |
| Publishers put their worst in heartbeats | longer heartbeats for every desk, 800 times a second | is seen |
| **The observer asks each publisher** | 160 questions a second while someone looks, and nothing otherwise | is seen |

Desks already report to their publishers, to tune parity and lanes, so the last needs nothing new of a desk. A status is
one datagram. It takes the worst by backlog, loss, NAKs and silence in turn, so that a rack that is behind cannot hide
a single desk with another trouble. It is far longer than the question, so it needs the asker's token.

**Measured** on one machine, kernel multicast, busy with other work (load average 37 to 90 on 32 cores). `top` updated once a second.

`congested-port --rate-div 100 --desk-div 25`: 40 publishers, 46 desks. Two runs:

| Fault | Begins | First flagged, run 1 | Run 2 |
|---|---|---|---|
| One port far too slow | 4 s | 5.1 s | 5.1 s |
| One port a little too slow | 6 s | 7.1 s | 7.1 s |
| A rack's uplink (3 desks) | 12 s | 14.2 s | 15.1 s |

No update flagged more than those five. The faults end at 18 and 19 s, and the list was clear at 27 s: the loss that a desk
reports halves each second. In run 2, `top` took 1.0 s of processor in 30.5 s, received 3.8 Mbit/s (the control group,
mostly) and sent 176 packets a second.

`one-bad-desk`: 1,000 real desks, one publisher, 40 messages a second; one run. A desk paused at 10 s was flagged at 13.0 s.
A port slowed at 5 s was flagged at 10.9 s; at so low a rate its queue probably took most of that time to fill, which was
not measured. No update flagged a third. A thousand desks at the full rate have not been watched.

Choosing the worst of 1,000 listeners holds up the publisher's live data. Sorting whole entries four times took 100 µs
(median of 101; worst 212). Sorting packed words takes 50 µs (worst 277). All observers share one choice for 200 ms, and a
shared answer takes 2 µs.

**Wrong guesses.**

- That the worst desk has the largest backlog. In run 1 the desk on the slowest port reported a backlog of 71 for twelve seconds,
  and went on to lose 21,361 messages. A backlog is what a desk knows it lacks, and this one was hardly hearing the
  heartbeats that would have told it. It was ranked last of the five. Hence the state `STARVED`, which goes by loss and comes first.
- That the bad desk NAKs most. A struggling desk stops sending NAKs, on purpose: in run 2 the two worst sent 0 and 3 a
  second, and healthy desks up to 7.
- That silence means trouble. Every `lineside sub` that ended would have been listed for ten minutes, so a subscriber now says goodbye.
