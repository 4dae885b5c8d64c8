# A rewind's notice begins late if the feed's source skipped a number

Status: fixed

**Found by** a seeded run of faults on real processes: one of the 8,280 messages that rewinds of feeds were owed was neither delivered nor named.

**How it showed.** A desk had a topic from number 105 on, and rewound to 45. Its `Overtaken` named 46 to 104. The source had skipped 87.

**Cause.** A member's stream names the loss by its own count. `Track::note_loss` turned that into the source's numbers by counting back from the first that it had seen, which comes out too high by one for each number skipped between. It has done so since 1a918fa1.

**Fix.** Before the first number seen, the notice begins at the member's own count, which is the least that the number can be.

**Cost.** The notice is too wide by as many numbers as the member never published before the rewind's start. For one that started late in its source, that is many. It still names nothing that was delivered. To be exact, the answer to a `Locate` would have to give the source's number.

**Test.** `a_rewind_names_all_that_it_is_owed_though_the_source_skipped_a_number`, on the fake clock.

**Wrong guess.** The message was 11 ms inside the rewind, at a desk on a narrow path, so the estimate of the publisher's clock was suspected. But another topic's message of 5 µs earlier was named.
