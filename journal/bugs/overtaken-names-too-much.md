# The notice for a rewind can name messages that were delivered

Status: open

**How it shows.** A topic is dropped and taken again over 16 times, and a subscription then rewinds past all that. Its `Overtaken` notice spans some messages that the application had. Nothing goes unnamed.

**Cause.** A stream remembers 16 stretches that it has skipped, and joins the oldest two beyond that.

**Why it is open.** No fix was tried. A larger table only moves the limit. One with no limit needs pruning by the window, and a stream of several topics can add a stretch for every other message.

**Test.** `a_stream_that_is_dropped_many_times_names_only_what_it_skipped`, in `subscriber/streams/skips.rs`, is expected to fail.
