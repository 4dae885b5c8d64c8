# A desk whose multicast has failed never finds the successor of a publisher that closed

Status: fixed

**How it showed.** A desk was on copies, and its publisher closed and was started again. The desk was told `Closed`, and then got none of the new life's messages and no notice of them, for as long as its multicast was missing (fake clock).

**Cause.** A closed life lingers and keeps its port, so its successor takes another. Other ports were searched only while some publisher that lacked multicast was still open. And while any other publisher was heard by multicast, not even the old port was tried.

**Fix.** A host whose multicast was missing is knocked at and searched until some multicast comes from it.

**Test.** `a_desk_on_copies_finds_the_successor_of_its_only_publisher_that_has_closed` in `scenarios/unicast.rs`, and `a_host_whose_multicast_was_missing_is_searched_…` in `peers.rs`.

**Cost.** If such a host never has a publisher again, each desk that was on its copies goes on sending it four knocks a second, and four more for each port that it had used.

**Attacked by someone else:** 84 timings of a failure of multicast around a close or a crash. The successor is [still missed](successor-missed-as-multicast-fails.md) if multicast fails about the time of the close, or if it starts on another host.
