# A key file that is slow to open stops the publisher, and healthy desks lose messages

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** Opening the file blocked for 13 s. Nothing was sent or logged meanwhile, and a healthy desk lost 299 messages of 2,000. At a desk the same fault held up `poll`.

**Cause.** The file was read each second by the thread that sends, or by the application's.

**Fix.** A thread of its own reads it (`key_reader.rs`), and the link only takes the outcome. A reading that hangs is logged and counted in `key_file_errors`.

**Test.** `a_key_file_that_hangs_stops_nobody_and_is_reported`. The tester's case then gave 2,000 of 2,000, the oldest 60 ms old.

**Cost.** One more thread for each handle that has a key.

**Attacked by someone else:** a key file that hung for 12 s under load, and four whole rotations, with paused desks, a paused publisher, `peers` and a desk that polled twice a second, on real processes. No message was lost, and the hang was logged.
