# A life that was taken for dead, and lives on unheard, says nothing to a later subscription

Status: a limit

**How it showed.** In a random world on the fake clock, a publisher was cut off from a desk and another took its name. The desk then subscribed to another of its topics, and got neither its messages nor a notice.

**Cause.** It had had its open notices before that subscription, and to the desk it was dead.

**Fix.** While [other publishers hear it](heard-and-never-admitted.md), the desk is behind on `>`. When they see it end, later subscriptions get the open notice for `>`. If no publisher hears it either, every process gets the same datagrams as if it were dead, and nothing can be said.

**Test.** `a_life_that_was_taken_for_dead_and_lived_on_unheard_is_named_to_a_later_subscription`. What cannot be mended is shown by `so_it_is_if_no_publisher_hears_it_either`, which is expected to fail. The random worlds draw it now and then (seeds 9302676, 13004968, 16007429 and 17000601), and their judge counts it as a breach.

**Closed as a limit.** The expected failure is replaced by a test of the most that is possible, `a_replaced_epoch_that_nobody_hears_is_reported_as_crashed_and_pays_a_later_subscription_if_it_returns`.

**The argument and the new test, checked by someone who wrote neither.** Sound. The old test could be passed only by an open notice to every later subscription after every crash, for ever, which would say nothing.
The new one holds the desk to the story of a crash during the cut, and wants the message or its notice afterwards. That is the most. The limit was not in docs/promises.md, and now is, under the fifth promise.
