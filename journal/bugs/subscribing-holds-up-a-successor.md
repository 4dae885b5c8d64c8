# A desk that keeps subscribing is kept from a restarted publisher for seconds

Status: fixed

**Found by:** a tester, on real processes.

**How it showed.** A desk subscribed to another topic in each frame. `Closed`, and all of the successor's messages, came up to 3.4 s late.

**Cause.** A closed life ended only when it had shown, since the latest subscription, that its clock had not stood still, and had said where each new stream began. There was always a newer subscription.

**Fix.** One that is made after the close was heard is owed nothing, and is not waited for, unless it rewinds a topic of that life.

**Test.** `a_desk_that_subscribes_in_every_frame_is_not_kept_from_a_successor`.

**Attacked by someone else:** real processes. It holds without rewinds. With a rewind of 0.1 s in each frame and a round trip of 20 ms, six desks of six were kept from the successor for 10 s, and lost its first messages.
Now a rewind counts only if it reaches the close, and while a successor waits, only for 200 ms from the first: `a_desk_that_rewinds_into_a_closed_life_in_every_frame_is_not_kept_from_its_successor`.

**Cost.** Later rewinds into the closed life are named and not delivered, and their notices span all that is untold of its window. A life that a watcher follows does not give way.

**Attacked again:** real processes, with a rewind of 1 s in each frame and a round trip of 20 ms. Three desks had the successor within 0.8 s, and lost nothing.
