# A desk that is refused copies never learns of later topics

Status: fixed

**Who found it.** CI, where `every_language_finds_its_peers_and_is_told_how_they_serve_it` failed once after many passes.

**How it showed.** A desk without multicast met a publisher whose `unicast_budget` was spent. It was never told `OverBudget` or `Silent` (P41). After a window it got an open notice for `>`, and was `Current`.

**Cause.** Its knock came between the publisher's start and its first topic. A desk is told only of publishers that have a topic that it wants, and it learnt of new topics only from heartbeats, which a refused desk does not get.
The first guess, a panic or hang of the publisher on a budget of zero, was wrong.

**Fix.** A refused desk takes the count of topics from the greetings that answer its knocks, and looks up the names. To tell every desk `OverBudget` would have raised alarms for topics that it does not want.

**Test.** `a_desk_is_told_that_it_is_left_out_of_a_topic_that_was_declared_after_they_met`, on a fake clock. The test that failed in CI is unchanged.

**Cost.** One lookup and its answer, for each refused desk and each growth of the list, at most once for each answer that the desk gets.
