# A screen that seldom asks for changes stays seconds behind

Status: fixed

**How it showed.** Of 20 topics of 300 keys, one call of `LiveMap::changes` gave one. With 96 streams and a call every 0.4 s, a real screen lagged by 4.8 s.

**Cause.** A call stopped at the first whole stream after 256 updates, however seldom calls came.

**Fix.** A call gives everything, in every language. Streams no longer take turns.

**Test.** `a_screen_that_looks_seldom_is_given_every_stream_that_has_changed`, `a_slow_screen_is_given_every_stream_at_each_look_and_hears_of_every_removal`.

**Cost.** A batch can be as long as the keys that changed, and the map's thread waits while it is gathered.

**Attacked by someone else:** On real sockets, with two watches of 100 topics that all changed, each of three calls gave all 8,000 changes.
