# A desk that is short of room calls a hung feed's topics current

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** With 196,608 names known, a stopped feed's topic was called `Current` 25 ms after its open notice, in 3 runs of 3. On the fake clock, 512 other dead lives did the same.

**Cause.** A silent life was forgotten to make room, and nothing then kept its topics behind.

**Fix.** One that has been announced gives up its names only when none are left. The wanted topics of one that is forgotten stay behind until its name is heard again (`freshness/orphans.rs`).

**Test.** `a_feed_that_hangs_stays_behind_until_it_is_back_though_the_desk_is_short_of_room`, in `scenarios/names.rs`. The one after it shows a fault of this fix, since mended: a job that took the name and closed at once left the topic behind.

**Cost.** Each survey goes through those topics. No memory is endless: beyond 16,384 of them, the oldest are let go, and called current.

**Attacked by someone else:** On real processes a hung feed stayed `Behind` in a full table of names (one run). After 540 crashes, forgotten topics stayed behind, and were current once their publisher resumed or published again (four runs). But with the fix as first made, one stayed behind if its name was taken by a job that closed with nothing for this desk (3 runs of 3; not after 480 crashes).

**Attacked by someone else:** After the mending, and 540 real crashes, both jobs that had left their topic behind now freed it (one run). One that was empty and came while the desk was not polling still did not, which is [another bug](an-empty-successor-leaves-a-topic-behind.md).
