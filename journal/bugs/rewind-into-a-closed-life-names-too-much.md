# A rewind into a life that has closed is told of losses that it never asked for

Status: fixed

**Found by:** the check on real processes (`notice-too-wide`, in `churn-faults`).

**How it showed.** After `Closed`, a rewind of a second got a notice that began up to 10 s back.

**Cause.** A life whose end had been told was asked nothing, so all of its window was named.

**Fix.** While it lingers it is asked where the rewind begins. Only if it does not answer is the whole window named.

**Test.** `a_rewind_into_a_closed_life_names_only_what_it_reaches_unless_that_cannot_be_asked`.

**Cost.** The notice comes a round trip later, or up to 100 ms if there is no answer.

**Attacked by someone else:** real processes. It holds for 20 topics, and a life that is paused has its window named. Of 400 topics only the 144 that fit in one request are asked about, and the rest have their whole window named.

At first only the 144 streams that fit in one request were asked about. Now each answer draws the next request: `a_rewind_into_hundreds_of_a_closed_lifes_streams_…`.

**Attacked by someone else:** again on real processes, with up to 5,000 streams. All were narrowed. In one run with the smallest datagrams, 40 of 5,000 had open notices, and had them twice. That was not traced.
