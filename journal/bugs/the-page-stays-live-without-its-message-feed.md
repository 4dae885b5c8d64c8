# The page stays live after a feed of messages has stopped

Status: fixed

**Found by:** an outside test of the clients, and one that followed the guide.

**How it showed.** The page said Live 15 s after a bridge had closed. With that feed in `--expect` it was never live.

**Cause.** `--expect` waited for state, which such a feed never has.

**Fix.** An expected publisher or feed whose heartbeats show no state counts while the page's subscriber finds it live. A feed that is not named may still close unnoticed, since a one-off `pub` must not grey a wall for good.

**Test.** `the_page_is_live_only_while_an_expected_feed_of_messages_is`.

**Cost.** A feed of messages keeps the page grey until it has declared a topic. The first version did not ask for that, and an outside test showed a page that was live for 3 s while an expected signal box was still reading its database (`an_expected_publisher_that_has_declared_nothing_may_yet_have_state`). A publisher that declares a plain topic long before its state still passes for a feed of messages meanwhile.
