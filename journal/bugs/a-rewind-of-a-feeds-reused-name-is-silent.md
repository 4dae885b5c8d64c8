# A rewind of a feed's reused name is silent

Status: fixed

**Found by:** an outside test of the clients (`outside/finds/clients/a-rewind-of-a-feeds-reused-name-is-silent.py`)

**How it showed.** A desk had numbers 21 to 25 of a name's second train, and rewound to before 1. It was told nothing of 1 to 20.

**Cause.** `Track::note_loss` took a message's place in the stream for the least that its number could be. A reused name's stream goes on while its numbers begin again, so the range was empty.

**Fix.** For such a stream the notice begins at 1.

**Cost.** It may name numbers from before the rewind's reach.

**Test.** `a_rewind_names_the_numbers_that_a_reused_name_has_passed`.
