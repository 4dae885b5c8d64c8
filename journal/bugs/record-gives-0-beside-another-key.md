# `sub` and `record` give 0 beside a publisher under another key

Status: fixed

**Found by:** an outside test of the operator's tools, `outside/finds/tools/record-gives-0-beside-a-host-that-missed-a-rotation`.

**How it showed.** One of two publishers had a retired key. `sub`, `record` and `replay` missed all of it, and gave 0.

**Cause.** The commands learnt of another key only from `Deaf`, which does not come while any publisher is heard.

**Fix.** They give 3 if any datagram counted in `dropped_unknown_key`, as does `watch` without `--expect`. The recording's last line says `cut_off`. A publisher with no key at all is no part of a keyed bus, and does not count.

**Test.** `readers_give_3_beside_a_publisher_under_another_key`.

**Cost.** Such a datagram cannot be checked, so anyone on the network can turn a 0 into a 3.
