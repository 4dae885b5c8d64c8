# A desk can mistake which life of a name a member's topic is

Status: open

**Found by:** a tester who had not written `retire`, with Python on real processes, busy cores and a window of 3 s.

**Cause.** Nothing on the wire says that two members' topics are the same life of a name. A desk pairs them by the order in which it meets them.

**First mend.** A member that began within 10 s after a retirement was taken to bring copies of that topic. When the name was used again, messages came twice, or with the other member dead not at all, and with no `Loss`.
Its topic is now a later one if its first message differs from the old one's of that number, or lies beyond its end. Test: `a_member_that_began_just_after_a_retirement_…`, two.

**Second mend, for state,** on the fake clock.

- Member a retires a topic and declares the name again, and b has yet to. A desk that starts then pairs a's new topic with b's old one. It showed the old value as live, until b retired that. It then took no more from a, so when b died it stayed stale, with an open notice (one run).
- Member b is cut off while both retire and declare a name twice. On its return, the end of its second topic ends a's third at a watcher. When b died the key stayed stale, though a was live (one run of two).

That mend, since replaced: a watcher counts each member's retirements of a name, with those that its catalog still remembers, and does not follow one that has made fewer than another since both began.
A member may have retired it unseen, or never have had it, so one that is live 10 s after the others' last retirement counts as level. Until then it is no spare for that topic.
Pairing retirements by their times was rejected, since a member that was paused makes several at once.

**Left open by those,** all by reading.

- Plain topics are still paired by the order in which they are met.
- A starting watcher that meets the lagging member first shows its topic until it meets the other, before the watch is complete.
- The first case remains if a has forgotten its retirement, or if b lags by over 10 s and is live all the same.
- The first fault remains for a member that began before the retirement and never had the topic, or whose first number is lower than any that the desk compared.

## A cure that was withdrawn: a feed never uses a name again

| Option, weighed on paper | Verdict |
|---|---|
| The source numbers the lives of a name | A new argument in four languages and a field on the wire. A date or serial number in the name says the same |
| Numbers go on rising from one life to the next | The new life's first message can still overtake the old one's `Retired`, at a desk that starts |
| Refuse the name for some time | A member may be any time behind |
| Members cannot retire | A feed with a topic for each train would be full in three days |
| **A member refuses a name that it has retired** | Chosen: `NameRetired`. One name is then one topic, so there is nothing to pair |

The watcher's counts of retirements and the merge's matching by times of ending are gone. A watcher never follows a member's topic whose name the feed has retired since that member began, so a lagging member no longer brings one back.
Tests: `a_member_refuses_to_declare_a_name_that_it_has_retired` and `a_topic_does_not_come_back_when_a_lagging_member_…`.

A member can check only its own last 65,536 retirements, as it can only its own numbers. A source that breaks the rule across a member's restart is refused by the others alone, and desks then take the restarted one's topic for a later one.

## Now

A restarted member could not know the name, and its messages were dropped with no notice. So `NameRetired` is gone, and [one judge places each topic in a life](../level-members.md).
The six tests of reused names have their inputs back, with the case of no wait. The outside scripts that showed the fault pass.

It stays open because random worlds still find duplicates, silent skips and pictures that go back: `whatever_fails_no_train_is_shown_wrongly_…` and `trains_come_and_go_with_no_loss_or_warning_…` are expected failures.
One needed only a single restart: a retired topic in a replayed backlog joined the present life at a new desk if its numbers ran on from that one's. It now waits while a live member keeps that life (seed 101 of the second test).

## Found beside it

One feed began 100 plain topics and 100 of state each second, for 12 s, and retired each after ten messages. Desks and members were cut off, and a member killed. No gap was silent, and nothing came twice or out of order.

- **A fresh last change was called `Stale`** if its topic's retirement came in the same batch, since the stream then had no source to ask: 116 of 290 topics. `replay --onto` plays each such doubt, and had got through a third of a 3 s recording after 10 s. It is fixed: none of 290, and the replay ends whole. Test: `the_last_change_of_a_retired_topic_…`.
- **A true stale spell still slows a replay.** It waits `behind_after` for each topic of state that begins meanwhile (by reading). With a cut of 1.5 s, a replay that should take 7 s had played 3,804 of 11,900 messages after 11.
- **A name that is used again within two windows** made a map incomplete for 10 to 30 ms each time, and so at nine looks in ten at this rate. A subscriber of a healthy feed with members was told `Behind` 666 times in 1,190 topics. A watch now stays complete.
- **A member that lags by 1 s and calls `alive` all the same** brought each retired topic of state back, live, for its whole life of 0.1 s. It is fixed.
- **Not traced:** in one run a desk lost 7,654 messages, with notices, around a cut that was meant to last 1.5 s. Its notices are those of a cut of over a window, so the script may have been held up. That cut was not timed. It did not recur in 22 more cuts of that feed.
