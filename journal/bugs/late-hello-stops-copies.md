# A hello that comes late stops a desk's copies

Status: fixed

**How it showed.** Two random worlds in 12,000 had a false `Silent` at a desk on copies.

**Cause.** The publisher took the last hello to arrive for the latest. One from before the failure said that the desk needed nothing.

**Fix.** The roster passes over a hello whose stamp is older than the last, unless it is a farewell or is so much older that it must be from a new process.

**Test.** `a_hello_that_comes_late_does_not_stop_a_desks_copies`, in `scenarios/unicast.rs`.

**Attacked by someone else:** Real processes, one run of `late-hellos` on busy cores. No late hello stopped any copies, and nothing was lost.
