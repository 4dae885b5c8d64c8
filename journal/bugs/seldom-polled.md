# An application that reads less than once a second never finds a publisher

Status: fixed

**How it showed.** One that slept a second between polls got no message, ever. One that spent 10 ms on each message of a busy feed never found a second publisher (real sockets).

**Cause.** A Welcome was refused if it was read more than a second after its Hello, though it had lain in the desk's own socket. And nothing was read or sent while any event waited, so each step of meeting a publisher took as long as the application did over a whole read.

**Fix.** A Welcome is late only if the sockets were found empty a second after its Hello. While events wait, `poll` still reads and sends every 50 ms, until 2,048 events or 1 MiB are waiting, or eight times that while it is meeting a publisher.

**Test.** `a_desk_that_polls_less_than_once_a_second_finds_a_new_epoch` in `scenarios/discovery.rs`, and `an_application_that_polls_once_a_second_gets_its_messages` and `an_application_that_is_slow_over_one_feed_still_finds_another` in `lineside/tests/held_up.rs`.

**Cost.** A slow application can have that many more events waiting.

**Attacked by someone else:** a poll each 1 to 12 s, with 10% loss and with a key. The publisher was always found. The driver's half of the fix was not tried.
