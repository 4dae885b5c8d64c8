# After its address changes, a publisher accepts messages that it never sends

Status: fixed

**How it showed.** `pub` gave 0 with 101 of 600 messages delivered. It had warned once that it would keep trying, and no alert fired.

**Cause.** An epoch is bound to its address. A send that failed was only counted.

**Fix.** While the address is gone and the interface has another, `publish`, `put` and `close` fail with `CannotSend`, so that the application opens a new epoch. Desks are then told of the old one's tail as after a crash. If the old address comes back, the epoch goes on. The alert `PublisherCannotSend` is new.

**Test.** `a_publisher_refuses_messages_for_as_long_as_its_host_has_another_address`.

**With no new address** it went on accepting for ever. It now fails in the same way once the address has been gone for a window. Failing sooner would end a feed over a renewed lease or a replugged cable, whose messages can all be repaired.
The test is `a_publisher_with_no_address_accepts_messages_for_a_window_and_then_refuses_them_until_it_is_back`.

**Cost.** It takes up to a second to notice.

**Attacked by someone else:** with the default close, which [waited though it could not send](close-waits-with-no-address.md).
