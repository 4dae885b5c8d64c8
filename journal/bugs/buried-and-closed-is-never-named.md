# A life that was taken for dead, has closed and is heard again is never named to later subscriptions

Status: fixed

**Found by:** an attack on [an earlier fix](closed-within-a-cut-stays-buried.md), on real processes.

**How it showed.** A publisher was cut off and replaced, and closed. It then lingered in plain hearing, but a subscription made during the cut got no message, notice or `Behind` if the standby had restarted meanwhile.
Nor did a rewind on a topic that it had declared in the cut. Only a witness that outlived it said anything.

**Cause.** It could have no further turn, and nothing is told of a life that is over. Only rewinds made after it was heard again were named, and only on known streams.

**Fix.** As soon as it is heard closed, each subscription since its end that reaches its close gets a notice: on its stream if that is known, and else for `>`.

**Test.** `a_buried_life_that_has_lost_its_turn_is_named_to_later_subscriptions_…` and `a_buried_life_is_named_to_a_rewind_that_reaches_a_topic_that_it_declared_unheard`.

**Cost.** The notices are open ones. Each further rewind that may want an unknown topic of it brings another for `>`.

**Attacked by someone else:** both cases again, and 42 random runs of real processes, with restarts, twins, cuts, delays and rewinds around each close. No gap went unnamed. One desk ended without a trace, and did not in 21 repeats.
