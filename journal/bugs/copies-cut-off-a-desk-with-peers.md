# One without the key can cut off a desk with `peers`, and what is sealed for it opens at another

Status: fixed

**How it showed.** On `Opener` and `Sealer`. A copy of each request, sent from elsewhere so as to come first, used up its counter, and the desk's own was dropped as a replay.

**Cause.** Such a desk may be behind NAT, so its address is in neither its key nor what is sealed for it.

**Fix.** The address where it has settled has a window of its own, and is kept for as long as the desk is heard there. That costs up to 4 KiB more for each such desk.

**What was left.**

- One who outruns every request from the very first is to the publisher exactly what the desk's NAT would be. To open every copy instead would let one
  recording draw welcomes to any number of addresses, and use up those of real newcomers.
  Opening up to 1,000 such copies a second was tried. The desk then outlived 5 copies of each request and not 12, and the envelope no longer refused a copy from elsewhere.
- What is sealed for one such desk opens at another. It is genuine, and every answer that depends on its asker carries a nonce or [a token](anothers-answer-hides-a-missed-life.md), so the worst seen is a brief `Behind`.
  To seal for the desk's sender id would mend it, but a recorded request played from the desk's address would then cut the desk off, which is worse. In a trial, another desk's requests were played from there once a second, and the publisher would have chosen the wrong id 100 times of 100.

**Not tried at first.** Neither has been shown to be beyond mending. A desk that is not behind NAT could bind some requests to its own address, which would end both for it. Behind NAT, its requests could cover the publisher's sender id,
which no recording from an earlier life does, and answers could then be sealed for the desk's id.

**Tests.** In `lineside-seal --test replays`: `copies_that_outrun_the_requests_...`.

**Attacked by someone else:** 3,000 random runs of rotated keys, new NAT ports, restarts and late copies. [Old requests still cut a desk off](old-requests-cut-off-a-desk.md); once that was mended, nothing did.

**Second fix.** Answers cover the half of the desk's sender id that it keeps through key rotations. The trial above failed because the publisher had to choose between two ids at one address. Now it does not choose: while both are heard, it seals for any such desk, as it used to.
So a recording can take away the binding, but cannot cut a desk off. Binding requests to the publisher's id was not needed, and would not have covered the first request.
Tests: `what_is_sealed_for_one_desk_with_peers_opens_at_no_other` and `a_desk_with_peers_is_answered_though_anothers_requests_were_played_from_its_address_first`.

**The limit.** Let a request come from X and then from Y. Either the desk is at X and the copy is late, or it is at Y and was outrun. The datagrams are the same, and the desk cannot vouch for an address that its NAT chooses.
To serve the desk in both cases the publisher must open the copy, and against *k* copies it must open *k* + 1. So any bound on copies is a way to cut the desk off, and with no bound a recording opens at every address that it is played from.
A challenge would confine that to fresh requests, and the same attacker would then spend the budget for challenges. One who sees and beats every request is in effect in the path, and docs/security.md says so.
The test is now `a_desk_with_peers_that_was_outrun_from_the_first_is_answered_as_soon_as_a_request_comes_first`.

**The argument and the new test, checked by someone who wrote neither.** Sound for any envelope that bounds copies. The new test wants the desk answered from the first request that is not outrun, which is the most, and docs/security.md states the limit.
On real processes, five desks behind NAT lost nothing through a key rotation, restarts and a pause. One cost of the second fix: a desk that restarts on its predecessor's address and port is sent a few answers that were sealed for that one.
It counts them as `dropped_forged`, and logs that once. Two restarts of three did so, with the desks confined to two ports.
