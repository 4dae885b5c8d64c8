> Superseded by [one recovery design](one-recovery.md): a lease in bytes, with a credit, took the place of the pace.

# Desks that share a link must all give way

**The problem.** `churn.toml` at full size ran out of memory. The timeline showed it healthy until 120 supervisors in one rack changed
their topics. Each owed itself the 10 ms that a join takes, and asked for it at 80,000 packets a second or more. Their uplink of 40 Gbit/s
dropped 4 million packets a second, live ones too, and went on doing so for as long as the feeds ran.

Each desk had slowed down once, seen no improvement, and concluded that the loss was the network's own. That test is right for a slow port
and wrong for a shared link, where one desk's restraint is invisible. It also judged a new pace by answers asked for at the old one.
We think the same thing cost a rack that had been away for 9 s some of its messages, since this change cured that too.

## Options

| | Why not, or what happened |
|---|---|
| Begin a subscription when its lanes flow, and fetch nothing | Gives up [the join point](join-point.md), and does nothing for a rack back from a cut. Not built. |
| Watch delay instead of loss | That uplink's whole queue is 0.4 ms, less than a real desk's wake-up can vary. Not built. |
| A window of packets in flight | A round trip holds 70 packets, so it needs a request every few of them. Not built. |
| **Start gently, give way at the first loss, and excuse loss only at a gentle pace** | Chosen (7a4095b). |

A desk starts at 16,000 packets a second, gains up to 40% every 10 ms, and retreats when it loses 2% more than usual by a margin that
chance would not give (`subscriber/pace.rs`). Only loss that lasts below 4,000 a second can become the usual (`subscriber/background.rs`).
A slow fetch needs somewhere to keep the live messages meanwhile, so the hold grew from 32 to 128 MiB, which is 0.4 s of a full desk.
A desk that keeps up uses none of it.

Simulated, one run each:

| | Before | After |
|---|---|---|
| The supervisors' rack alone changes its topics: freeze | never recovers; 121,273 pairs still owed when their topics were dropped | 7 ms |
| `churn.toml`, full size: freeze | no result | 17 ms |
| `rack-away.toml`, full size: lost; current after | 34,000 to 342,000; 8.1 to 8.4 s | none; 4.4 s |
| 240 desks start in one instant, full size: freeze | 1,468 ms | 29 ms in a short run, and 76 in `desks-come-and-go.toml` |

## The publisher's side

The party's limit has since given way to [the ration](jam.md), and the rule for live data has [grown](saturated-publisher.md).

When many desks are behind, the narrow place may be the publisher's own path, and there 150 gentle desks are still too many. The
[party's limit](catch-up-collapse.md) was a fixed multiple of the feed. Now each fetch says how much of the last answer was lost or late,
and the multiple follows the party's average (a77f45f). The cases are those of that file's table, with seeds 1 and 2:

| Path | Fixed multiple: lost; freeze; current after | Following loss |
|---|---|---|
| 0.5 Gbit/s, 16 MiB queue | 0; 138 ms; 1.5 s | 0; 70 and 142 ms; 1.0 and 1.4 s |
| 0.5 Gbit/s, 512 KiB | 0; 190 ms; 1.6 s | 0; 112 and 95 ms; 1.2 and 1.4 s |
| 0.25 Gbit/s, 4 MiB | 14,713; infinite; 5.7 s | 0; 912 and 87 ms; 3.0 and 1.4 s |

**The first version lost two million messages in the second row.** It counted any answer to an earlier fetch as late. Most had merely
crossed with the next request, the party reported 15% loss on an empty link, and the limit sat on its floor. A desk that joined a convoy also
counted all that had been sent before it joined as lost.

**Half of any audience is not a crowd.** In the audit, 11 of 23 desks had unrelated troubles, one of them 40% loss. The party's limit fell to its
floor on a link with room to spare, and a desk lost 10,882 messages that it had time to fetch. It now takes 32 desks.

**The feed's rate was taken from the window's bytes over the publisher's age,** which is far too low for one that began idle. It now comes
from the same estimate as the map's.

**Live data must always go first.** The audit caught a sending thread that was saturated for 0.4 s, and only 20 ms late. It answered none of
731 fetches a second, so healthy desks with one hole froze for all that time. After 256 lane packets in a row, one in sixteen is now an answer
(`publisher/right_of_way.rs`).
At first those turns all went to hellos, which are repeated when unanswered, so catch-up now has every other one.
