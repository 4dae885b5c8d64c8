# A feed of 60,000 topics freezes a desk

Status: open

**Found by:** an outside test of members and keyed state.

**How it showed.** A new desk got next to nothing in 30 s, from any publisher, and no `Loss`. A running desk froze for 59 s when a spare replayed a log with 60,000 ended topics.

**Cause.** A survey of every topic took 60 to 95 ms, and the next was due 25 ms after it began. So the desk read one batch between surveys, and placing 120,000 streams takes over 2,000 round trips.

**Fix.** Only the freeze is fixed: the desk rests for as long as its last survey took. In one real run of each, with assertions on, the replay cost 1.8 s and no message. The new desk got all of the other publisher's messages, and was told `Behind`, but lost 280 of the feed's 8,990 with notices.
A profile from before the change put a tenth of the time in `name_overdue`, which visits every stream that has yet to be placed, and which the rest does not cover. What is left to try: pass over those streams there, place a stream that has never had a message without asking, and let quiet topics ride on their subscription's cursor.

**Test.** None in CI. The fake clock charges nothing for a desk's work.

**Cost.** With over 10,000 topics, `Current` can come later than 25 ms, by up to twice the time that a survey takes.
