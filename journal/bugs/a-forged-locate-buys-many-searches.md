# A forged Locate buys as many searches of the window as fit in a datagram

Status: fixed

**Found by:** a review of [the Locate without a token](a-slow-publisher-is-never-followed.md).

**How it showed.** On the fake clock, one that asked of more streams than any desk would was answered.

**Cause.** The budget for all addresses counts 1,000 requests a second, whatever their length. Each entry, of as little as three bytes, is a search of the window.

**Fix.** One of over 128 streams is dropped, as having a bad token. No desk sends such a one.

**Test.** `a_locate_that_asks_of_more_streams_than_any_desk_would_is_not_answered`.

**Cost.** None.

**The rest of the review.** A bystander gets from the publisher no more bytes than were forged, and at most 200 datagrams a second for a port. Two things do draw more than they cost, and `docs/security.md` now says so.
The names, once a second, go to the control group and cannot be aimed. And a run of forged heartbeats draws Locates from each desk to the address that they claim: 132 kB drew 241 kB from one desk
(fake clock; `a_run_of_forged_heartbeats_draws_little_more_than_it_costs`). Forged requests can also use up the 1,000 a second, and a slow publisher is then met in four round trips, as before.
