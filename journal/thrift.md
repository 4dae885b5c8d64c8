> Superseded by [one recovery design](one-recovery.md): lanes now make room by a block time that follows the median listener.

# On a full link, the lanes make room

**The problem.** [A crowd behind a narrow link](narrow-links.md) could fail to get over a cut for good. Four rules for which desks leave the lanes had each moved the trouble and none had
removed it. All four took the lanes' cost as given. But a light feed of 8 Mbit/s takes 19 on its lanes, because parity and small packets buy a millisecond. Behind a queue
of 20 ms or more, that millisecond is worth nothing.

All figures are simulated. The 600 scenes were drawn at random by the audit: 18 to 64 desks behind a narrow link, a cut of up to 7 s, and a window of 10 s. We used them while choosing.
"Lose" means more than 2,000 pairs. In about 20 of those that always lose, the link is narrower than the feed itself.

| Of 600 | Lose | Lose some at desks with no fault | Not current within 10 s |
|---|---|---|---|
| As it was (8a9975e) | 81 | 18 | 108 |
| Keep parity, in blocks of 4, 10 or 20 ms | 57, 56, 51 | 7, 6, 5 | 78, 69, 62 |
| No parity, and fill packets for 1, 4 or 10 ms | 44, 45, 38 | 6, 6, 2 | 55, 49, 43 |
| The last, and share a packet among two desks, not three | 44 | 6 | 48 |
| The last but one, and light desks in a crowd never leave the lanes | 37 | 5 | 37 |
| **What ships (60df21d)** | **38** | **3** | **34** |

Two of the 38 did not lose before. With seeds that we had not used, 12 each:

| Runs that lose, and the median time to be current | 8a9975e | 60df21d |
|---|---|---|
| `narrow-site.toml` | 1; 1.1 s | 0; 1.0 s |
| A cut of 1.4 s, with 1.5 times the room that the lanes need¹ | 8; never | 0; 1.9 s |
| A publisher's own link, with 1.9 times the room that the bare feed needs² | 8; 9.0 s | 0; 2.2 s |
| 160 desks behind a publisher's link, and a window of 3 s³ | 0; 5.1 s | 0; 2.9 s |

The scenes of ¹ `a_crowd_behind_a_narrow_link_gets_over_a_cut_of_a_second_or_two`, run for 25 s, ² `lanes_make_room_on_a_publishers_own_full_link` and ³ `a_long_queue_on_a_narrow_link_loses_nobody_anything`.

## What it costs

Lanes are the same for everyone, so desks that are not behind the link pay too: up to 10 ms for each message, and a NAK for each loss. Their longest freeze in `narrow-site` rose from 6 ms to 28. So
it is done only when half the audience or more is in the jam, and only after a queue has stood for 400 ms in all. With 100 ms, it also came on in a scene that recovered well without it, where freezes
rose from 6 ms to 30. With only the last of a lane's four probes, they reached 107 ms.

## Who stays on the lanes

Thrifty lanes are cheap enough for a crowd to stay on them with a hole of any length, and then there is no threshold to split it. That took three more tries.

| We found | So |
|---|---|
| 80 desks whose own ports were too slow for the lanes stayed too, and lost twice to five times as much | A desk leaves if its backlog grows by 0.4 s of the feed. They still lose up to twice as much as before with the slowest ports, and now lose nothing with slightly faster ones |
| Word of the crowd sat in the queue while desks made up their minds, and they all left | One that left in the last half second comes back |
| With the same crowds made a minority, so that there is no thrift, 42 scenes of 204 lost where 31 had (0947117). Lanes with parity are too dear to keep during a long catch-up | The publisher says which it is, by `is_jammed`. A minority leaves with a hole over 1.4 s, as before, and 32 lose (60df21d) |

## What still loses

- **A minority** behind a link with little room. It could be helped in the same way, but only by slowing the healthy majority.
- **A crowd that also loses 3% by chance,** on a link with up to four times the bare feed, mostly after a cut of 5 s or more. The convoy has no parity, so among 64 desks it sends nearly every packet twice. Parity for the convoy is untried.
- **A queue of seconds that stays full** looks like a long path, so thrift ends. With 4 MiB on a publisher's link of 12.5 Mbit/s, healthy desks lose messages, and notices come seconds late. One such scene is much worse than it was, and another much better.
