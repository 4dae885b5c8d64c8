# A large message that only waits for its turn passes for a hole

Status: fixed

**Who found it.** The property test `tells_what_the_model_tells_and_asks_for_what_it_lacks`, which had no fixed seed and failed 55 runs of 600 at 6b633558.

**How it showed.** A stream whose delivery was put off to the next turn said that it had a hole, though every piece had come. A desk would fetch for nothing. No message was lost or repeated.

**Cause.** While a delivery is put off, `Stream::has_hole` compares the messages that are due with those whose last piece is held. The last piece of the message that is being assembled goes into the assembly, and was not counted.

**Fix.** It counts that one too.

**Test.** `a_deferred_message_whose_last_piece_is_in_the_assembly_is_no_hole` has the smallest input that failed.

**The seeds.** With the fix, that property held for 1.6 million fresh cases, and the six others for 25,600 each, which is a hundred times their usual number or more.
Only then did `.cargo/config.toml` get a fixed seed. It is 1, and no other was tried. The number of cases is unchanged. `make properties`, which `make swarm` includes, runs them all on a fresh seed.
