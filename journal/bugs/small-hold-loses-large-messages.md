# A small hold loses large messages

Status: fixed

**How it showed.** With `held_bytes` at 64 KiB, the least that is allowed, messages of up to 300 KB expired at 5% loss. Two simulated workloads, of 6 and 13 desks, lost some in 51 and 60 draws of 60.

**Cause.** A large message comes all at once. Every piece after a lost one waited in the hold, which overflowed, so most of the message had to be fetched, a hold's worth at a time. Meanwhile the next came.

**Fix.** Room for the whole of the next message was already reserved, so its pieces now go straight to their places (`subscriber/streams/assembly.rs`). That alone left 1 draw in 60.
A hold under 1 MiB may also borrow, for the pieces of later messages, whatever room for assembling is idle. The loan is called in when a message needs that room, so the bound on memory is the same.
None of 202 fresh draws loses a message. But a screen [may still freeze](small-hold-freezes-a-screen.md).

**Tests.** `the_smallest_hold_loses_no_large_message`, `room_that_one_publishers_pieces_have_borrowed_is_given_back_for_anothers_message`.

**Cost.** A large message's room is cleared before it is filled. When a loan is called in, what was held is fetched again.

**Attacked by someone else:** Both workloads, each in 19 fresh draws, half with other rates, audiences or buffers, lost nothing (simulated). One draw froze a screen for 448 ms, as is known.
