# A crowd behind its publishers' policer

Everything here is simulated, in one draw unless it says otherwise. *Old* is f6e956b's recovery.

## The problem

A workload that the designer had not seen lost 2.5 million messages, against old's 41,000. Its publishers shared a policer of twice their load, and hundreds of desks each lost a few per cent.
We wrote three of that kind: `policed-publishers`, `policed-thin-publishers`, and a thinner one of 2,000 messages a second for 300 desks. All three collapsed.

Unicast repair fills the policer, which then drops packets for everybody. Each desk sees heavy loss and no delay, at a low speed of its own, which is just how a lossy port looks. So it learnt the loss as usual, or as the path's nature, and went on to speeds of 100.

## What each step gained

Messages that could have been saved, in runs of 4 s.

| | `policed-thin-publishers` | The thinner one |
|---|---|---|
| Before (runs of 7 s) | collapsed | 251,863 |
| Loss on its way to being heavy is unlearnt; cheapest lanes get more repair as askers' speeds rise | 439 | 205,754 |
| No slow start in heavy loss; less gain on few packets | 199,938 | 212,206 |
| A crowd needs 2 s to call loss natural; evidence of loss fades; heavy loss cuts sooner | 7 | 18,517 |

The third row was worse because a crowd at its floor looked even more like a lossy path. Old loses 110,058 and 99,581 at desks with no fault; the last row loses 0 and 7,066.

In `policed-publishers` nothing was lost by then, but a second slow start froze bystanders for 3.6 s. Remembering the policer for 8 s, fetching and not NAKing after a cut, and keeping lanes cheapest meanwhile
made that 0.6 to 3.1 s in six draws, with nothing lost.

## Mixed with other troubles

With ticks, a longer route, short outages or 5% loss, no desk without a fault loses. With six ports that lose 40% (`policed-hopeless`) such desks lost 394,741. The six knew that their loss was natural,
and so took unicast repair at over ten times the feed. While lanes are cheapest for a large and healthier audience they now only fetch, and the rest lose nothing.
With a thin way back as well (`policed-both-ways`) they still lose 6,000 to 17,000, against old's 61,902. Holding rationed desks' speeds back made no clear difference, and was removed.

## What we got wrong

- **That one share of repair suits the cheapest price.** 0.12 cannot mend 3% loss at forty listeners of a thin lane, and fetching scattered holes costs most of a feed.
- **Raising that share for any number of askers.** A few desks on a link with 1.3 times the room raised it into a collapse. It takes 32 now.
- **Keeping a speed while only small holes remain.** It raised what a policed crowd lost, and was removed.
- **Comparing two measures of loss.** Old's `owed_lost` was first set beside our savable losses.

## Not solved

The first storm of unicast repair. It lasts up to 0.3 s, until enough packets have shown the loss, and comes again whenever lanes turn quick. The thinner workload does not get over it: in 7 s it loses about 25,000 at desks with no fault.
The publisher could end it sooner, since it sees that its copies are being asked for again.
