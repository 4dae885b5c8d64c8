# With 196,608 names known, a stream of several topics is a window late

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** Four publishers had 50,000 unwanted topics each. A desk wanted one topic of a fifth's stream of two. Every message came 10 s late, behind a false notice, in 3 runs of 3. With a window of ten minutes, 110 crashes of one publisher of 2,000 topics did the same.

**Cause.** Names were then kept only as far as the last wanted one. A message of a topic with no name is dropped, so it left a hole that no repair could fill.

**Fix.** A name is needed if its stream is wanted, and the names are read again when a stream becomes so.

**Test.** `names_that_nobody_wants_do_not_stall_a_stream_with_one_wanted_topic_of_two`, in `scenarios/names.rs`.

**Cost.** In a crowded table, a publisher's names may be read once more.

**Attacked by someone else:** On real processes, both cases that showed it had all 100 messages and no loss notice (one run each). Nothing else was tried.
