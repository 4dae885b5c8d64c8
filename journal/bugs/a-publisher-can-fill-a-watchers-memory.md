# A publisher could fill a watcher's memory without bound

Status: fixed

**How it showed.** By reading: a watcher kept any number of keys, and the streams of any number of dead names. It takes a bus with no key, a holder of
the key, or very many honest publishers.

**Cause.** `state_bytes` bounds a publisher that is honest, and nothing bounded their sum or one that is not.

**Fix.** A watcher has a cap, of 1 GiB or four times `state_bytes`, and as much again for snapshots that are coming in. A stream that would exceed it
keeps its last values, is out of date, and is tried again every 5 s. Streams are capped too, and while one is left out no watch is complete.

**Tests.** `keys_beyond_a_desks_cap_...` and `streams_beyond_a_desks_cap_...`, in `lineside-state`.

**Cost.** A desk that watches more than 1 GiB must raise `state_bytes`.

**Attacked by someone else:** 100 `storms` worlds with caps of 8 to 128 KiB. No count overflowed, and nothing old was called live. Memory itself was not measured.
