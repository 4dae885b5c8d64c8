# A rewind on a stream that is followed already gives old messages with no `Behind`

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** Just after such a rewind `freshness` said current, though 200 messages of 3 to 7 s ago were owed. Beside a busy topic they then came with no `Behind`, in 12 runs of 12.

**Cause.** A stream's lag went back only with the publisher's answer, after the survey that the call had brought.

**Fix.** A rewind counts towards the lag from its call.

**Test.** `a_rewind_on_a_stream_that_is_followed_already_is_behind_from_its_call`.

**Cost.** As with any other rewind, a topic may be `Behind` for a round trip though nothing turns out to be owed.

**Attacked by someone else:** On real processes, three desks rewound on a quiet topic of a busy stream. `freshness` was behind from the call, and `Behind` came before the 200 messages and `Current` after them (one run).
