# With a long window, a desk waits many seconds for a topic of two keys

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** With 21 MB of other state and a window of ten minutes, the second `get` in a row took 11 s, or failed.

**Cause.** Every topic waited between snapshots for as long as the whole state needs to stay within its memory.

**Fix.** None waits while snapshots take less than `state_bytes`. After that, a topic that is far smaller than the mean waits in proportion to its own size.

**Test.** `a_large_topic_is_written_at_once_until_snapshots_take_room_and_a_small_one_even_then`.

**Cost.** Snapshots may take six times `state_bytes`, within the same limit of eight.

**Attacked by someone else:** with `get` after `get`, a real publisher and a window of ten minutes. A topic of one key took 0.2 s each time. Fifty topics of 100 kB, which wait as before, made six `get`s of eight time out.

**Attacked again:** real processes. Eight `get`s of those fifty topics took 0.3 s each. With a state near its cap, on busy cores, each `get` took 1 to 3 s as before, and one of sixteen timed out.
