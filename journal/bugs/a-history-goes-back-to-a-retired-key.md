# A history went back to a retired key

Status: fixed

**Found by:** an outside test of networks and guards.

**How it showed.** The key was rotated while no desk visited, and the key file then went missing. Live messages went on, but the history took only the retired key.

**Cause.** Both ends of a history's connection had their own copy of the keys, which was read only when a connection came.

**Fix.** They take the keys that the same handle's datagrams are using. A connection that is open ends when its key is retired.

**Test.** `a_history_keeps_the_rotated_key_when_the_key_file_goes_missing` and `a_connection_ends_when_its_key_is_retired`.

**Cost.** None.
